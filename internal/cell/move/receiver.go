package move

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const (
	// maxProposedBatchCount bounds how long the destination's other writes queue
	// behind the journal of a move. See journal/move-tables.md.
	maxProposedBatchCount = 8
	// keepaliveInterval separates the responses that tell the source that a table or digest is in progress.
	keepaliveInterval = responseTimeout / 5
)

// receiver serves one Transfer stream.
type receiver struct {
	*term
	move   ownership.Move
	stream peerpb.TransferService_TransferServer
	// proposed holds the unacknowledged batches, oldest first.
	proposed []proposedBatch
	// digests holds those that are being computed, oldest first.
	digests []<-chan digestResult
	// hashedKeyCount counts the keys that they have read since the last needsKeepalive.
	hashedKeyCount atomic.Int64
}

type proposedBatch struct {
	proposal *cell.Proposal
	progress *peerpb.MoveProgress
	// digestRequests start once proposal is applied.
	digestRequests []*peerpb.TransferDigestRequest
}

func (r *receiver) run(ctx context.Context, first *peerpb.TransferRequest) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stager := &stager{term: r.term, move: r.move, fail: cancel, output: make(chan *stagedRequest)}
	r.leader.Go(&r.tasks, func() { stager.run(ctx, first, receiveAll(ctx, cancel, r.stream.Recv)) })
	keepalive := time.NewTicker(keepaliveInterval)
	defer keepalive.Stop()
	var next *stagedRequest
	for err == nil {
		accepted := stager.output
		if next != nil {
			accepted = nil
		}
		if next != nil && r.canStart(next) {
			next, err = nil, r.startRequest(next)
			continue
		}
		applied, digested := r.getOldestResults()
		select {
		case next = <-accepted:
		case result := <-applied:
			err = r.acknowledgeBatch(result)
		case result := <-digested:
			err = r.answerDigest(result)
		case <-keepalive.C:
			if r.needsKeepalive(stager) {
				err = r.stream.Send(&peerpb.TransferResponse{})
			}
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

// needsKeepalive is false for a digest that does not advance, so that the source still detects a hung disk.
func (r *receiver) needsKeepalive(stager *stager) bool {
	return r.hashedKeyCount.Swap(0) > 0 || stager.tableCount.Load() > 0
}

// getOldestResults returns nil for a list that is empty.
func (r *receiver) getOldestResults() (applied <-chan error, digested <-chan digestResult) {
	if len(r.proposed) > 0 {
		applied = r.proposed[0].proposal.Result()
	}
	if len(r.digests) > 0 {
		digested = r.digests[0]
	}
	return applied, digested
}

// canStart keeps the copy unchanged until every requested digest has opened its view.
func (r *receiver) canStart(request *stagedRequest) bool {
	hasDigestRequest := func(batch proposedBatch) bool { return len(batch.digestRequests) > 0 }
	return request.GetBatch() == nil ||
		(len(r.proposed) < maxProposedBatchCount && !slices.ContainsFunc(r.proposed, hasDigestRequest))
}

func (r *receiver) startRequest(request *stagedRequest) error {
	if batch := request.GetBatch(); batch != nil {
		if err := r.leader.Retention.UpdateSettings(r.ctx, batch.Retention, math.MaxUint64); err != nil {
			return err
		}
		r.proposed = append(r.proposed, proposedBatch{proposal: request.staged.Propose(), progress: batch.To})
		return nil
	}
	if len(r.proposed) == 0 {
		return r.startDigest(request.GetDigest())
	}
	last := &r.proposed[len(r.proposed)-1]
	last.digestRequests = append(last.digestRequests, request.GetDigest())
	return nil
}

// acknowledgeBatch ends the stream of a degraded cell. A handoff needs the acknowledgement
// of its fence, so none goes to such a cell.
func (r *receiver) acknowledgeBatch(result error) error {
	if err := cmp.Or(result, r.leader.Stager.CheckCanReceiveSpans()); err != nil {
		return err
	}
	applied := r.proposed[0]
	r.proposed = r.proposed[1:]
	for _, request := range applied.digestRequests {
		if err := r.startDigest(request); err != nil {
			return err
		}
	}
	return r.stream.Send(
		&peerpb.TransferResponse{Body: &peerpb.TransferResponse_Committed{Committed: applied.progress}},
	)
}

type digestResult struct {
	digest *cell.Digest
	err    error
}

// startDigest opens a view, and hashes it in the background.
func (r *receiver) startDigest(request *peerpb.TransferDigestRequest) error {
	view, expected := r.leader.Moves.OpenView(r.move), ownership.ParseProgress(request.GetProgress())
	view.WorkClass = scheduling.GetMoveClass(request.GetRelievesLoad())
	actual, err := view.ReadProgress()
	if err == nil && actual != expected {
		err = fmt.Errorf("the copy is at %v, but the digest is requested at %v", actual, expected)
	}
	if err != nil {
		view.Close()
		return err
	}
	result := make(chan digestResult, 1)
	r.digests = append(r.digests, result)
	r.leader.Go(&r.tasks, func() {
		defer view.Close()
		digest, err := view.ComputeDigest(cell.DigestScope{
			StartCursor:   string(request.GetStartCursor()),
			EndCursor:     expected.Cursor,
			JournaledKeys: request.GetJournaledKeys(),
			KeyCount:      &r.hashedKeyCount,
		})
		result <- digestResult{digest, err}
	})
	return nil
}

func (r *receiver) answerDigest(result digestResult) error {
	if result.err != nil {
		return result.err
	}
	r.digests = r.digests[1:]
	return r.stream.Send(&peerpb.TransferResponse{Body: &peerpb.TransferResponse_Digest{Digest: result.digest.Sum()}})
}
