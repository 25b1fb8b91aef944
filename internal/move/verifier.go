package move

import (
	"errors"
	"fmt"

	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/ownership"
)

const (
	// maxPendingDigestCount slows a copy that outruns the destination's digests, each
	// of which holds a view.
	maxPendingDigestCount = 3
	// The last digest of a copy of at most maxFullDigestKeyCount keys covers the whole
	// span, and so also the journaled writes. A larger copy is not read twice.
	maxFullDigestKeyCount = 1 << 18
)

var errDigestMismatch = errors.New("the destination's copy differs from the source")

// verifier compares what the two stores hold at the same sequence, one round's
// keys at a time. The source hashes the keys as it exports them, and the
// destination reads them back while the copy continues.
type verifier struct {
	// The digests below verified.Cursor have matched, and those below
	// requested.Cursor are matched or pending.
	verified, requested ownership.Progress
	pending             []pendingDigest
}

// pendingDigest is the source's digest of the copy at progress, from startCursor onwards.
type pendingDigest struct {
	startCursor string
	progress    ownership.Progress
	expected    uint64
}

// beginDigest returns the digest to which an export from cursor adds. It covers
// the keys that an earlier attempt has copied and not verified.
func (v *verifier) beginDigest(view cell.MoveView, cursor string) (*cell.Digest, error) {
	digest := cell.NewDigest()
	return digest, view.AddToDigest(digest, v.requested.Cursor, cursor)
}

// requestDigest asks the destination for its counterpart of digest. A request
// empties the destination's pipeline, so a range without keys waits for the next.
func (v *verifier) requestDigest(stream *stream, view cell.MoveView, digest *cell.Digest) error {
	startCursor, sent := v.requested.Cursor, stream.sent
	if sent.Cursor == startCursor || (sent.CopiedKeyCount == v.requested.CopiedKeyCount && sent.Cursor != ownership.EndCursor) {
		return nil
	}
	if sent.Cursor == ownership.EndCursor && sent.CopiedKeyCount <= maxFullDigestKeyCount {
		startCursor, digest = "", cell.NewDigest()
		if err := view.AddToDigest(digest, startCursor, sent.Cursor); err != nil {
			return err
		}
	}
	v.requested, v.pending = sent, append(v.pending, pendingDigest{startCursor, sent, digest.Sum()})
	return stream.requestDigest(startCursor)
}

// compareArrived does not wait for the destination.
func (v *verifier) compareArrived(stream *stream) error {
	for ; len(v.pending) > 0 && len(stream.digests) > 0; v.pending, stream.digests = v.pending[1:], stream.digests[1:] {
		oldest, actual := v.pending[0], stream.digests[0]
		if actual != oldest.expected {
			return fmt.Errorf("%w: the digest of keys [%x, %x) is %016x, expected %016x",
				errDigestMismatch, oldest.startCursor, oldest.progress.Cursor, actual, oldest.expected)
		}
		v.verified = oldest.progress
	}
	return nil
}

// waitForRoom returns once another digest may be requested.
func (v *verifier) waitForRoom(stream *stream) error {
	return stream.receiveUntil(func() bool { return len(v.pending)-len(stream.digests) < maxPendingDigestCount })
}
