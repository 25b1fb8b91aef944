package replicahost

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	maxConcurrentSnapshots = 2
	snapshotSlotTimeout    = 2 * time.Second
	// snapshotIdleTimeout frees the slots that a stalled peer or disk holds.
	snapshotIdleTimeout = 15 * time.Second
)

var errSnapshotStalled = errors.New("snapshot transfer made no progress")

// snapshotLimits is the node-wide budget for snapshot transfers.
type snapshotLimits struct {
	outgoing, incoming *semaphore.Weighted
	// pool keeps snapshots from delaying other calls on the same connection.
	pool *transport.Pool
}

func newSnapshotLimits(config Config) *snapshotLimits {
	return &snapshotLimits{
		outgoing: semaphore.NewWeighted(maxConcurrentSnapshots),
		incoming: semaphore.NewWeighted(maxConcurrentSnapshots),
		pool:     transport.NewPool(config.Dialer),
	}
}

func acquireTransferSlot(ctx context.Context, slots *semaphore.Weighted, direction string) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotSlotTimeout)
	defer cancel()
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, status.Errorf(codes.ResourceExhausted,
			"the node has %d %s snapshot transfers already", maxConcurrentSnapshots, direction)
	}
	return func() { slots.Release(1) }, nil
}

// sendCheckpoint sends a snapshot from this node, and calls reportProgress after each read of a
// file. The sender enforces the timeouts, and the receiver detects a dead sender by keepalive.
func (i *instance) sendCheckpoint(
	ctx context.Context,
	address string,
	header *peerpb.SnapshotHeader,
	checkpoint *storage.Checkpoint,
	reportProgress func(),
) error {
	limits := i.host.snapshots
	release, err := acquireTransferSlot(ctx, limits.outgoing, "outgoing")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, release)
	watchdog := time.AfterFunc(snapshotIdleTimeout, func() { cancel(errSnapshotStalled) })
	defer watchdog.Stop()

	connection, err := limits.pool.Get(address)
	if err != nil {
		return err
	}
	stream, err := peerpb.NewHostServiceClient(connection).SendSnapshot(ctx)
	if err != nil {
		return err
	}
	sender := &snapshotSender{i, stream, watchdog, cancel, reportProgress}
	offer := &peerpb.SnapshotOffer{Target: i.newTarget(header.Cell.FindMember(header.To).GetNode()), Header: header}
	switch err := sender.send(offer, checkpoint); {
	case status.Code(err) == codes.DataLoss:
		return cmp.Or(checkpoint.VerifyTables(i.runContext), err)
	case err != nil:
		return cmp.Or(context.Cause(ctx), err)
	default:
		return nil
	}
}

type snapshotSender struct {
	source         *instance
	stream         peerpb.HostService_SendSnapshotClient
	watchdog       *time.Timer
	cancel         context.CancelCauseFunc
	reportProgress func()
}

func (s *snapshotSender) send(offer *peerpb.SnapshotOffer, checkpoint *storage.Checkpoint) error {
	release, err := s.shareFiles(offer, checkpoint)
	if err != nil {
		return err
	}
	defer release()
	// A stream's Send returns io.EOF when the receiver has ended the call, whose
	// result the following Recv returns.
	if err := s.stream.Send(offer); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if _, err := s.stream.Recv(); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// SendSnapshot implements peerpb.HostServiceServer.
func (h *Host) SendSnapshot(stream peerpb.HostService_SendSnapshotServer) error {
	offer, err := stream.Recv()
	if err != nil {
		return err
	}
	cell, err := h.config.Directory.CheckTarget(offer.Target)
	if err != nil {
		return err
	}
	release, err := acquireTransferSlot(stream.Context(), h.snapshots.incoming, "incoming")
	if err != nil {
		return err
	}
	// The slot is freed when the call ends, even if this goroutine waits for a disk.
	context.AfterFunc(stream.Context(), release)

	running, header := h.network.findInstance(cell), offer.Header
	if running == nil || running.getManifest().ReplicaId != header.GetTo() {
		return status.Errorf(codes.FailedPrecondition, "replica %d of %s is not running", header.GetTo(), cell)
	}
	if err := running.checkStoreWritable(); err != nil {
		return err
	}
	switch {
	case len(offer.Files.GetFiles()) == 0:
		return status.Errorf(codes.InvalidArgument, "the snapshot of %s lists no files", cell)
	case running.replica.Status().AppliedIndex >= header.Index:
		return nil // The result of an earlier attempt was lost.
	default:
		return running.receiveFiles(stream.Context(), header, offer.Files)
	}
}

func (i *instance) checkStoreWritable() error {
	if i.host.IsDiskFull() {
		return status.Error(codes.ResourceExhausted, "the disk is full")
	}
	return i.ctx.Err()
}
