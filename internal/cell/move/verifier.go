package move

import (
	"errors"
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const (
	// maxPendingDigestCount slows a copy that outruns the destination's digests, each
	// of which holds a view. A round usually requests two.
	maxPendingDigestCount = 6
	// A copy of at most maxFullDigestKeyCount keys ends with a digest of the whole span,
	// which also finds a write that the journal lacks. A larger copy is not read twice.
	maxFullDigestKeyCount = 1 << 18
)

var errDigestMismatch = errors.New("the destination's copy differs from the source")

// verifier compares what the two stores hold at the same sequence, one round at a
// time: the keys that the cursor has passed, and the earlier keys that the journal
// names. The destination reads them back while the copy continues.
type verifier struct {
	stream *stream
	// The copy at verified has matched, and that at requested is matched or pending.
	verified, requested ownership.Progress
	pending             []pendingDigest
}

// pendingDigest is the source's digest of the keys that description names.
type pendingDigest struct {
	description string
	expected    uint64
	// progress is verified once this digest and all earlier ones match.
	progress ownership.Progress
}

// beginDigest returns the digest to which the next round adds. It covers the keys
// that an earlier attempt has copied and not verified.
func (v *verifier) beginDigest(view cell.MoveView) (*cell.Digest, error) {
	return view.ComputeDigest(cell.DigestScope{StartCursor: v.requested.Cursor, EndCursor: v.stream.sent.Cursor})
}

// requestDigests follows the round of view, which has completed copied.
func (v *verifier) requestDigests(view cell.MoveView, copied *cell.Digest) error {
	sent := v.stream.sent
	if sent == v.requested {
		return nil
	}
	err := view.ScanJournaledKeys(v.requested, maxBatchSize, func(keys kv.Batch) error {
		scope := cell.DigestScope{StartCursor: sent.Cursor, EndCursor: sent.Cursor, JournaledKeys: keys}
		digest, err := view.ComputeDigest(scope)
		if err != nil {
			return err
		}
		return v.requestDigest(
			scope,
			digest,
			fmt.Sprintf("keys written at sequences %d to %d", v.requested.Sequence+1, sent.Sequence),
		)
	})
	scope := cell.DigestScope{StartCursor: v.requested.Cursor, EndCursor: sent.Cursor}
	completesCopy := sent.Cursor == ownership.EndCursor && v.requested.Cursor != ownership.EndCursor
	if err == nil && completesCopy && sent.CopiedKeyCount <= maxFullDigestKeyCount {
		scope.StartCursor = ""
		copied, err = view.ComputeDigest(scope)
	}
	if err != nil {
		return err
	}
	v.requested = sent
	return v.requestDigest(scope, copied, fmt.Sprintf("keys [%x, %x)", scope.StartCursor, scope.EndCursor))
}

func (v *verifier) requestDigest(scope cell.DigestScope, expected *cell.Digest, description string) error {
	if err := v.compareDigests(maxPendingDigestCount - 1); err != nil {
		return err
	}
	v.pending = append(v.pending, pendingDigest{description, expected.Sum(), v.requested})
	return v.stream.requestDigest(scope)
}

// compareDigests waits until at most maxPendingCount are unanswered, and compares the others.
func (v *verifier) compareDigests(maxPendingCount int) error {
	stream := v.stream
	err := stream.receiveUntil(func() bool { return len(v.pending)-len(stream.digests) <= maxPendingCount })
	if err != nil {
		return err
	}
	for ; len(v.pending) > 0 && len(stream.digests) > 0; v.pending, stream.digests = v.pending[1:], stream.digests[1:] {
		oldest, actual := v.pending[0], stream.digests[0]
		if actual != oldest.expected {
			return fmt.Errorf(
				"%w: the digest of %s is %016x, expected %016x",
				errDigestMismatch,
				oldest.description,
				actual,
				oldest.expected,
			)
		}
		v.verified = oldest.progress
	}
	return nil
}
