package replicahost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	// A follower has catchUpTimeout to apply the last entry of the leader's snapshot.
	catchUpTimeout      = 2 * time.Second
	catchUpPollInterval = 20 * time.Millisecond
	progressInterval    = time.Second
)

// delegateSnapshot completes request, and waits until that follower has sent its snapshot.
func (i *instance) delegateSnapshot(
	ctx context.Context, request *peerpb.DelegateSnapshotRequest, reportProgress func(),
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(snapshotIdleTimeout, func() { cancel(errSnapshotStalled) })
	defer watchdog.Stop()
	source := request.Header.Cell.FindMember(request.SourceId)
	if source == nil {
		return fmt.Errorf("replica %d has left the cell", request.SourceId)
	}
	request.Target = i.newTarget(source.Node)
	connection, err := i.host.snapshots.pool.Get(source.Address)
	if err != nil {
		return err
	}
	stream, err := peerpb.NewHostServiceClient(connection).DelegateSnapshot(ctx, request)
	for err == nil {
		if _, err = stream.Recv(); err == nil {
			watchdog.Reset(snapshotIdleTimeout)
			reportProgress()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("delegate the snapshot to %s: %w", source.Node, cmp.Or(context.Cause(ctx), err))
}

// DelegateSnapshot implements peerpb.HostServiceServer.
func (h *Host) DelegateSnapshot(
	request *peerpb.DelegateSnapshotRequest, stream peerpb.HostService_DelegateSnapshotServer,
) error {
	cell, err := h.config.Directory.CheckTarget(request.Target)
	if err != nil {
		return err
	}
	running := h.network.findInstance(cell)
	if running == nil || running.getManifest().ReplicaId != request.SourceId {
		return status.Errorf(codes.FailedPrecondition, "replica %d of %s is not running", request.SourceId, cell)
	}
	isAllowed := running.snapshots.delegations.Allow()
	if !isAllowed {
		return status.Errorf(codes.ResourceExhausted, "a follower starts one snapshot per %v", minDelegationInterval)
	}
	progress := rate.Sometimes{Interval: progressInterval}
	reportProgress := func() {
		// A failure also ends the context of the stream.
		progress.Do(func() { _ = stream.Send(&peerpb.DelegateSnapshotResponse{}) })
	}
	err = replica.ErrStopped
	running.useStore(func(*storage.Store) { err = running.sendForLeader(stream.Context(), request, reportProgress) })
	if storage.IsDamage(err) {
		running.replica.Fail(fmt.Errorf("send snapshot to replica %d: %w", request.Header.GetTo(), err))
	}
	return err
}

func (i *instance) sendForLeader(
	ctx context.Context, request *peerpb.DelegateSnapshotRequest, reportProgress func(),
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(i.ctx, cancel)()
	for deadline := time.Now().Add(catchUpTimeout); i.replica.Status().AppliedIndex < request.Header.GetIndex(); {
		if !concurrent.Sleep(ctx, catchUpPollInterval) || time.Now().After(deadline) {
			return status.Errorf(codes.Unavailable, "the follower has not applied entry %d", request.Header.Index)
		}
	}
	checkpoint, err := i.store.NewCheckpoint()
	if err != nil {
		return err
	}
	defer checkpoint.Close()
	ordered := request.Header
	header := &peerpb.SnapshotHeader{From: ordered.GetFrom(), To: ordered.GetTo(), Term: ordered.GetTerm()}
	header.IsFullyReplicated = ordered.GetIsFullyReplicated()
	header.Index, header.LogTerm = checkpoint.Applied()
	if header.Cell, err = replica.ReadDescriptor(checkpoint); err != nil {
		return err
	}
	if err := checkDelegatedHeader(header, ordered); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return i.sendCheckpoint(ctx, request.RecipientAddress, header, checkpoint, reportProgress)
}

// checkDelegatedHeader requires the last entry of a follower's snapshot to be in the leader's log,
// because the leader counts the recipient as having that entry. An entry of an earlier term is not
// enough: a later leader may have committed it at an index where this leader has another.
func checkDelegatedHeader(actual, ordered *peerpb.SnapshotHeader) error {
	if incarnation := ordered.GetCell().GetIncarnation(); actual.Cell.Incarnation != incarnation {
		return fmt.Errorf("the follower has incarnation %d, expected %d", actual.Cell.Incarnation, incarnation)
	}
	if actual.Index != ordered.Index && (actual.Index < ordered.Index || actual.LogTerm != ordered.Term) {
		return fmt.Errorf("the follower has applied entry %d of term %d, expected entry %d or a later one of term %d",
			actual.Index, actual.LogTerm, ordered.Index, ordered.Term)
	}
	return nil
}
