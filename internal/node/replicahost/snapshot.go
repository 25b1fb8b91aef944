package replicahost

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	// DefaultSnapshotBytesPerSecond counts uncompressed bytes, and is about what one
	// core encodes. A receiver with a slow disk lowers the rate by itself.
	DefaultSnapshotBytesPerSecond = 128 << 20
	maxConcurrentSnapshots        = 2
	snapshotChunkSize             = 128 << 10
	// snapshotSlotTimeout is short because a waiting snapshot ages and pins the
	// log. The leader retries with a new one.
	snapshotSlotTimeout = 2 * time.Second
	// snapshotIdleTimeout frees the slots that a stalled peer or disk holds.
	snapshotIdleTimeout = 15 * time.Second
	// snapshotInstallTimeout covers the receiver's final sync and ingestion.
	snapshotInstallTimeout = time.Minute
)

var errSnapshotStalled = errors.New("snapshot transfer made no progress")

// snapshotLimits is the node-wide budget for snapshot transfers.
type snapshotLimits struct {
	outgoing, incoming transferBudget
	// pool keeps snapshots from delaying other calls on the same connection.
	pool *transport.Pool
}

type transferBudget struct {
	slots     *semaphore.Weighted
	bandwidth *rate.Limiter
}

func newSnapshotLimits(config Config) *snapshotLimits {
	newBudget := func() transferBudget {
		bytesPerSecond := cmp.Or(config.SnapshotBytesPerSecond, DefaultSnapshotBytesPerSecond)
		return transferBudget{semaphore.NewWeighted(maxConcurrentSnapshots), rate.NewLimiter(rate.Limit(bytesPerSecond), snapshotChunkSize)}
	}
	return &snapshotLimits{newBudget(), newBudget(), transport.NewPool(config.Dialer)}
}

func (b transferBudget) acquireSlot(ctx context.Context, direction string) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotSlotTimeout)
	defer cancel()
	if b.slots.Acquire(ctx, 1) != nil {
		return nil, status.Errorf(codes.ResourceExhausted, "the node has %d %s snapshot transfers already", maxConcurrentSnapshots, direction)
	}
	return func() { b.slots.Release(1) }, nil
}

// SendSnapshot implements replica.Network. The sender enforces the timeouts, and
// the receiver detects a dead sender by keepalive.
func (n replicaNetwork) SendSnapshot(ctx context.Context, address string, header *peerpb.SnapshotHeader, snapshot *storage.Snapshot) error {
	limits := n.host.snapshots
	release, err := limits.outgoing.acquireSlot(ctx, "outgoing")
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
	sender := &snapshotSender{stream, limits.outgoing.bandwidth, watchdog}
	offer := &peerpb.SnapshotChunk{Target: n.newTarget(header.Cell.FindMember(header.To).GetNode()), Header: header}
	if err := sender.send(offer, snapshot); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

type snapshotSender struct {
	stream    peerpb.HostService_SendSnapshotClient
	bandwidth *rate.Limiter
	watchdog  *time.Timer
}

func (s *snapshotSender) send(offer *peerpb.SnapshotChunk, snapshot *storage.Snapshot) error {
	// A stream's Send returns io.EOF when the receiver has ended the call, whose
	// result the following Recv returns.
	if err := s.stream.Send(offer); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if _, err := s.stream.Recv(); err != nil {
		return err
	}
	if err := s.sendContent(snapshot); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	s.watchdog.Reset(snapshotInstallTimeout)
	if _, err := s.stream.Recv(); !errors.Is(err, io.EOF) {
		return cmp.Or(err, errors.New("receiver sent a second admission"))
	}
	return nil
}

func (s *snapshotSender) sendContent(snapshot *storage.Snapshot) error {
	buffered := bufio.NewWriterSize(s, snapshotChunkSize)
	if err := snapshot.Export(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return s.stream.CloseSend()
}

func (s *snapshotSender) Write(data []byte) (writtenSize int, err error) {
	for chunk := range slices.Chunk(data, snapshotChunkSize) {
		if err := s.bandwidth.WaitN(s.stream.Context(), len(chunk)); err != nil {
			return writtenSize, err
		}
		if err := s.stream.Send(&peerpb.SnapshotChunk{Data: chunk}); err != nil {
			return writtenSize, err
		}
		s.watchdog.Reset(snapshotIdleTimeout)
		writtenSize += len(chunk)
	}
	return writtenSize, nil
}

// SendSnapshot implements peerpb.HostServiceServer.
func (h *Host) SendSnapshot(stream peerpb.HostService_SendSnapshotServer) error {
	offer, err := stream.Recv()
	if err != nil {
		return err
	}
	cell, err := h.checkTarget(offer.Target)
	if err != nil {
		return err
	}
	release, err := h.snapshots.incoming.acquireSlot(stream.Context(), "incoming")
	if err != nil {
		return err
	}
	// The slot is freed when the call ends, even if this goroutine waits for a disk.
	context.AfterFunc(stream.Context(), release)

	err = status.Errorf(codes.FailedPrecondition, "replica %d of %s is not running", offer.Header.GetTo(), cell)
	if running := h.network.findInstance(cell); running != nil && running.getManifest().ReplicaId == offer.Header.GetTo() {
		running.useStore(func(store *storage.Store) { err = running.receiveSnapshot(stream, offer.Header, store) })
	}
	return err
}

func (i *instance) receiveSnapshot(stream peerpb.HostService_SendSnapshotServer, header *peerpb.SnapshotHeader, store *storage.Store) error {
	receiver := &snapshotReceiver{instance: i, stream: stream}
	if err := receiver.checkAbleToStore(); err != nil {
		return err
	}
	if err := stream.Send(&peerpb.SnapshotAdmission{}); err != nil {
		return err
	}
	received, err := store.ReceiveSnapshot(receiver)
	if err != nil {
		return fmt.Errorf("receive snapshot at index %d: %w", header.Index, err)
	}
	defer received.Close()
	return i.replica.InstallSnapshot(stream.Context(), header, received.Ingest)
}

type snapshotReceiver struct {
	instance *instance
	stream   peerpb.HostService_SendSnapshotServer
	unread   []byte
}

func (r *snapshotReceiver) checkAbleToStore() error {
	if r.instance.host.IsDiskFull() {
		return status.Error(codes.ResourceExhausted, "the disk is full")
	}
	return r.instance.ctx.Err()
}

func (r *snapshotReceiver) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		chunk, err := r.stream.Recv()
		if err != nil {
			return 0, err
		}
		if err := r.checkAbleToStore(); err != nil {
			return 0, err
		}
		if err := r.instance.host.snapshots.incoming.bandwidth.WaitN(r.stream.Context(), len(chunk.Data)); err != nil {
			return 0, err
		}
		r.unread = chunk.Data
	}
	readSize := copy(buffer, r.unread)
	r.unread = r.unread[readSize:]
	return readSize, nil
}
