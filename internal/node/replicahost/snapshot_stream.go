package replicahost

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
)

// A node of protocol version 1 sends and receives a snapshot as a stream of keys.
const (
	snapshotChunkSize = 128 << 10
	// snapshotInstallTimeout covers the receiver's final sync and ingestion.
	snapshotInstallTimeout = time.Minute
)

// streamKeys returns io.EOF once the receiver has installed the snapshot.
func (s *snapshotSender) streamKeys(checkpoint *storage.Checkpoint) error {
	if err := s.sendContent(&checkpoint.Snapshot); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	s.watchdog.Reset(snapshotInstallTimeout)
	_, err := s.stream.Recv()
	return cmp.Or(err, errors.New("receiver sent a second admission"))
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
		if err := s.host.snapshots.outgoing.bandwidth.WaitN(s.stream.Context(), len(chunk)); err != nil {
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

func (i *instance) receiveKeys(
	stream peerpb.HostService_SendSnapshotServer, header *peerpb.SnapshotHeader, store *storage.Store,
) error {
	if err := stream.Send(&peerpb.SnapshotAdmission{}); err != nil {
		return err
	}
	received, err := store.ReceiveSnapshot(&snapshotReceiver{instance: i, stream: stream})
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

func (r *snapshotReceiver) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		chunk, err := r.stream.Recv()
		if err != nil {
			return 0, err
		}
		if err := r.instance.checkStoreWritable(); err != nil {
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
