package move

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const (
	// maxBatchSize and maxTableSize count keys and values before compression. Each table costs the
	// destination's replicas three syncs, during which they apply nothing.
	maxBatchSize = 256 << 10
	maxTableSize = 32 << 20
	// checkpointInterval is how often the source deletes the verified journal.
	checkpointInterval = 5 * time.Second
	// idleInterval separates the rounds that only wait for the last digest.
	idleInterval = 5 * time.Millisecond

	// The fence lasts about as long as the round before it. A sender fences after a
	// round of at most targetLag or, from maxCatchUpRoundCount on, of at most maxLag.
	targetLag            = 20 * time.Millisecond
	maxLag               = 400 * time.Millisecond
	maxCatchUpRoundCount = 16
	// fenceTimeout is how long writes wait for the destination before they resume.
	fenceTimeout = time.Second
)

var errFenceTimeout = fmt.Errorf("the destination did not commit the fence within %v", fenceTimeout)

// sender is one attempt to copy a span and hand it off, over one stream.
//
// It works in rounds. Each round sends the writes since the previous round and,
// until the copy is complete, the next keys.
type sender struct {
	*source
	stream         *stream
	limiter        *rate.Limiter
	verifier       verifier
	convergence    convergence
	checkpointTime time.Time
	// startSequence is that of the first round, or 0 before it.
	startSequence ownership.Sequence
	// exemptSize is how many bytes the copy may send without pacing, because live writes have added as
	// many beyond the cursor. A cursor that is paced for those might never reach the end.
	exemptSize int
}

// transferSpan returns nil once the handoff is applied. It can fail with the span fenced.
func (s *source) transferSpan(ctx context.Context) error {
	defer s.relief.releaseSlot(s.move.ID)
	if err := cmp.Or(s.checkDestinationFormats(ctx), s.leader.CheckCanHandOff()); err != nil {
		return err
	}
	view := s.leader.Moves.OpenView(s.move)
	checkpoint, err := view.ReadProgress()
	view.Close()
	if err != nil {
		return err
	}
	stream, err := openStream(ctx, s.config, s.move)
	if err != nil {
		return fmt.Errorf("open a stream to %v: %w", s.move.Destination, err)
	}
	defer stream.close(nil)
	s.logger.InfoContext(
		ctx,
		"move is copying",
		"span",
		s.move.Span,
		"destination",
		s.move.Destination,
		"copied_key_count",
		stream.committed.CopiedKeyCount,
	)

	attempt := &sender{
		source:         s,
		stream:         stream,
		limiter:        newLimiter(s.move.BytesPerSecond),
		checkpointTime: time.Now(),
	}
	attempt.verifier = verifier{stream: stream, verified: checkpoint, requested: checkpoint}
	if err := attempt.copyAndVerify(); err != nil {
		return err
	}
	if err := attempt.catchUp(); err != nil {
		return err
	}
	return attempt.cutOver(ctx)
}

// newLimiter returns a limiter of copied bytes that starts without tokens.
func newLimiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond <= 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), int(min(bytesPerSecond, 4*maxBatchSize)))
	limiter.ReserveN(time.Now(), limiter.Burst())
	return limiter
}

func (s *sender) copyAndVerify() error {
	for s.verifier.verified.Cursor != ownership.EndCursor {
		if s.stream.sent.Cursor == ownership.EndCursor {
			concurrent.Sleep(s.stream.ctx, idleInterval)
		}
		if err := s.sendRound(); err != nil {
			return err
		}
		if err := s.verifier.compareDigests(maxPendingDigestCount); err != nil {
			return err
		}
		s.checkpointIfDue()
	}
	return nil
}

func (s *sender) catchUp() error {
	for roundCount := 1; ; roundCount++ {
		startTime := time.Now()
		if err := s.synchronize(); err != nil {
			return err
		}
		lag := time.Since(startTime)
		// The rounds of a busy node do not get shorter.
		acceptsMaxLag := roundCount >= maxCatchUpRoundCount || (roundCount > 1 && s.stream.relievesLoad)
		if lag <= targetLag || (acceptsMaxLag && lag <= maxLag) {
			return nil
		}
		if roundCount >= 8*maxCatchUpRoundCount {
			return fmt.Errorf(
				"%w: the lag is %v after %d rounds, expected at most %v",
				errNotConverging,
				lag,
				roundCount,
				maxLag,
			)
		}
	}
}

// cutOver waits for its proposals with ctx, which outlives the stream, so that
// their outcome is known when it returns.
func (s *sender) cutOver(ctx context.Context) error {
	s.logger.InfoContext(ctx, "move is verified", "copied_key_count", s.stream.committed.CopiedKeyCount)
	startTime := time.Now()
	// The removal does not wait for the fence's own commit.
	timeout := time.AfterFunc(fenceTimeout, func() {
		s.stream.close(errFenceTimeout)
		s.leader.Transitions.Unfence(s.move)
	})
	defer timeout.Stop()
	if err := s.leader.Transitions.Fence(s.move).Wait(ctx); err != nil {
		return err
	}
	s.logger.InfoContext(ctx, "move is fenced")
	// A bucket restore can have begun during the copy, and none begins behind the fence.
	if err := s.leader.CheckCanHandOff(); err != nil {
		return err
	}
	if err := s.synchronize(); err != nil {
		if errors.Is(err, context.Canceled) {
			return cmp.Or(context.Cause(s.stream.ctx), err)
		}
		return err
	}
	if !timeout.Stop() {
		return errFenceTimeout
	}
	s.logger.InfoContext(ctx, "move is prepared")
	if err := s.leader.Transitions.HandOff(s.move, s.stream.committed).Wait(ctx); err != nil {
		return err
	}
	s.logger.InfoContext(ctx, "move is handed off", "fence_duration", time.Since(startTime))
	return nil
}

// synchronize returns once the destination has every write that was applied before
// the call, and their digests have matched.
func (s *sender) synchronize() error {
	if err := s.sendRound(); err != nil {
		return err
	}
	if err := s.stream.drain(); err != nil {
		return err
	}
	return s.verifier.compareDigests(0)
}

func (s *sender) sendRound() error {
	previous := s.stream.committed
	err := s.copyView()
	if err == nil {
		err = s.stream.receiveArrived()
	}
	if s.stream.committed != previous {
		s.progressTime = time.Now()
		s.waitReason.Store(nil)
		s.copiedKeyCount.Store(s.stream.committed.CopiedKeyCount)
	}
	return err
}

func (s *sender) copyView() error {
	view := s.leader.Moves.OpenView(s.move)
	defer view.Close()
	s.stream.relievesLoad = s.relief.hasMember(s.move.ID)
	view.WorkClass = scheduling.GetMoveClass(s.stream.relievesLoad)
	digest, err := s.verifier.beginDigest(view)
	if err != nil {
		return err
	}
	// A round copies a second's worth of the rate limit, because it holds its view meanwhile.
	limits := cell.CopyLimits{BatchSize: maxBatchSize, TableSize: int(min(s.limiter.Limit(), maxTableSize))}
	limits.MinTableSize, limits.StartSequence = s.config.MinTableSize, s.startSequence
	changeBatchCount := 0
	err = view.CopyRound(s.stream.sent, limits, digest, func(batch cell.Batch) error {
		if len(batch.Changes) > 0 {
			changeBatchCount++
		}
		if err := s.paceCopy(batch); err != nil {
			return err
		}
		return s.stream.sendBatch(batch, s.leader.Retention.Settings())
	})
	if err := errors.Join(err, s.convergence.recordRound(changeBatchCount)); err != nil {
		return err
	}
	s.startSequence = cmp.Or(s.startSequence, s.stream.sent.Sequence)
	return s.verifier.requestDigests(view, digest)
}

// paceCopy waits until the move's own limit and the node's allow batch.
func (s *sender) paceCopy(batch cell.Batch) error {
	s.exemptSize += batch.AddedSize
	exempted := min(batch.CopiedSize, s.exemptSize)
	s.exemptSize -= exempted
	size := batch.CopiedResultSize + batch.CopiedSize - exempted
	concurrent.Sleep(s.stream.ctx, s.limiter.ReserveN(time.Now(), min(size, s.limiter.Burst())).Delay())
	if len(batch.TableChunk) > 0 {
		size = min(size, len(batch.TableChunk)) // The node pays for the compressed bytes.
	}
	return s.config.WaitForBandwidth(s.stream.ctx, scheduling.GetMoveClass(s.stream.relievesLoad), size)
}

// checkpointIfDue does not wait for its proposal: the next one makes up for a failure.
func (s *sender) checkpointIfDue() {
	// The last checkpoint saves the attempt after a failed fence from reading tables again.
	if time.Since(s.checkpointTime) < checkpointInterval && s.verifier.verified.Cursor != ownership.EndCursor {
		return
	}
	s.checkpointTime = time.Now()
	s.leader.Moves.Checkpoint(s.move, s.verifier.verified)
}
