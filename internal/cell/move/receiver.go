package move

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// maxPendingImportCount bounds how long the destination's other writes queue
// behind a move. See journal/move-tables.md.
const maxPendingImportCount = 8

// receiver serves one Transfer stream.
type receiver struct {
	*term
	move     ownership.Move
	stream   peerpb.TransferService_TransferServer
	importer *cell.Importer
	// imports holds the unacknowledged batches, oldest first.
	imports []pendingImport
	// digests holds those that are being computed, oldest first.
	digests []<-chan digestResult
}

type pendingImport struct {
	proposal *cell.Proposal
	progress *peerpb.MoveProgress
	// digestRequests start once proposal is applied.
	digestRequests []*peerpb.TransferDigestRequest
}

func (r *receiver) run(ctx context.Context, next *peerpb.TransferRequest) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	requests := receiveAll(ctx, cancel, r.stream.Recv)
	for err == nil {
		accepted := requests
		if next != nil {
			if accepted = nil; r.canStart(next) {
				next, err = nil, r.startRequest(next)
				continue
			}
		}
		var imported <-chan error
		if len(r.imports) > 0 {
			imported = r.imports[0].proposal.Result()
		}
		var digested <-chan digestResult
		if len(r.digests) > 0 {
			digested = r.digests[0]
		}
		select {
		case next = <-accepted:
		case result := <-imported:
			err = r.acknowledgeImport(result)
		case result := <-digested:
			err = r.answerDigest(result)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

// canStart keeps the copy unchanged until every requested digest has opened its
// view. The chunks of an incomplete table do not change it, and so keep the log busy.
func (r *receiver) canStart(request *peerpb.TransferRequest) bool {
	batch := request.GetBatch()
	hasDigestRequest := func(pending pendingImport) bool { return len(pending.digestRequests) > 0 }
	return batch == nil || (len(r.imports) < maxPendingImportCount && (batch.From.EqualVT(batch.To) || !slices.ContainsFunc(r.imports, hasDigestRequest)))
}

func (r *receiver) startRequest(request *peerpb.TransferRequest) error {
	if request.NeedsFollowerReads {
		r.leader.RequestFollowerReads()
	}
	if batch := request.GetBatch(); batch != nil {
		return r.startImport(batch)
	}
	if len(r.imports) == 0 {
		return r.startDigest(request.GetDigest())
	}
	last := &r.imports[len(r.imports)-1]
	last.digestRequests = append(last.digestRequests, request.GetDigest())
	return nil
}

func (r *receiver) startImport(batch *peerpb.TransferBatch) error {
	proposal, err := r.importer.Import(cell.Batch{
		From:              ownership.ParseProgress(batch.From),
		To:                ownership.ParseProgress(batch.To),
		SourceTime:        time.Duration(batch.SourceTime),
		SourceIncarnation: ownership.Incarnation(batch.SourceIncarnation),
		Changes:           batch.Changes,
		TableChunk:        batch.TableChunk,
	})
	r.imports = append(r.imports, pendingImport{proposal: proposal, progress: batch.To})
	return err
}

func (r *receiver) acknowledgeImport(err error) error {
	if err != nil {
		return err
	}
	applied := r.imports[0]
	r.imports = r.imports[1:]
	for _, request := range applied.digestRequests {
		if err := r.startDigest(request); err != nil {
			return err
		}
	}
	return r.stream.Send(&peerpb.TransferResponse{Body: &peerpb.TransferResponse_Committed{Committed: applied.progress}})
}

type digestResult struct {
	digest *cell.Digest
	err    error
}

// startDigest opens a view, and hashes it in the background.
func (r *receiver) startDigest(request *peerpb.TransferDigestRequest) error {
	view, expected := r.leader.OpenView(r.move), ownership.ParseProgress(request.GetProgress())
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
			StartCursor: string(request.GetStartCursor()), EndCursor: expected.Cursor, JournaledKeys: request.GetJournaledKeys(),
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
