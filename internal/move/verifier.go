package move

import (
	"errors"
	"fmt"

	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/ownership"
)

const (
	// digestKeyCount is how many keys are copied before they are verified.
	digestKeyCount = 1 << 18
	// maxUnverifiedKeyCount slows a copy that outruns the digests, which bounds
	// the time for which a digest holds its view.
	maxUnverifiedKeyCount = 16 * digestKeyCount
)

var errDigestMismatch = errors.New("the destination's copy differs from the source")

// verifier compares what the two stores hold at the same sequence, one range at
// a time. It follows the cursor, so it overlaps the copy, reads cached data, and
// leaves almost nothing to verify before the fence.
type verifier struct {
	// The digests below verified.Cursor have matched.
	verified ownership.Progress
	// local is nil, or delivers the source's digest of the copy at requested, from
	// verified.Cursor onwards.
	local     <-chan digestResult
	requested ownership.Progress
}

func (v *verifier) isDue(sent ownership.Progress) bool {
	if v.local != nil || sent.Cursor == v.verified.Cursor {
		return false
	}
	return sent.Cursor == ownership.EndCursor || sent.CopiedKeyCount-v.verified.CopiedKeyCount >= digestKeyCount
}

func (v *verifier) isFarBehind(sent ownership.Progress) bool {
	return sent.CopiedKeyCount-v.verified.CopiedKeyCount >= maxUnverifiedKeyCount
}

// start begins both digests. view is the one from which stream.sent was
// exported, and the verifier closes it.
func (v *verifier) start(t *term, view cell.MoveView, stream *stream) error {
	v.requested = stream.sent
	v.local = t.startDigest(view, v.verified.Cursor, v.requested.Cursor)
	return stream.requestDigest(v.verified.Cursor)
}

// compareIfReady does not wait for either digest.
func (v *verifier) compareIfReady(stream *stream) error {
	if len(v.local) == 0 || len(stream.digests) == 0 {
		return nil
	}
	expected, actual := <-v.local, stream.digests[0]
	if expected.err != nil {
		return expected.err
	}
	if actual != expected.digest {
		return fmt.Errorf("%w: the digest of keys [%x, %x) is %016x, expected %016x",
			errDigestMismatch, v.verified.Cursor, v.requested.Cursor, actual, expected.digest)
	}
	v.verified, v.local, stream.digests = v.requested, nil, nil
	return nil
}
