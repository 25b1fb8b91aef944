package replicatest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage/shipping"
)

// maxSnapshotDuration bounds the random duration of a transfer. On a simulated clock, the
// recipient therefore does not close its store at an instant at which the test polls it.
const maxSnapshotDuration = time.Millisecond

// connectToNode applies the group's filter to a transfer of files.
func (e endpoint) connectToNode(ctx context.Context, address string) (*Node, error) {
	peer, rule := e.node.group.routeMessage(e.node, address, nil)
	if rule.Drop || !concurrent.Sleep(ctx, rule.Delay) {
		return nil, fmt.Errorf("%s is unreachable", address)
	}
	return peer, nil
}

func (e endpoint) FetchTable(ctx context.Context, address string, table kv.Table, path string) error {
	source, err := e.connectToNode(ctx, address)
	if err != nil {
		return err
	}
	var file vfs.File
	err = source.useRun(func(_ *process, run *replicaRun) (err error) {
		file, err = run.store.Tables().Open(table)
		return err
	})
	if err != nil {
		return err
	}
	return e.copyAndCloseFile(ctx, file, path)
}

func (e endpoint) SendSnapshot(
	ctx context.Context, address string, header *peerpb.SnapshotHeader, getCheckpoint replica.CheckpointFunc,
) error {
	checkpoint, err := getCheckpoint()
	if err != nil {
		return err
	}
	recipient, err := e.connectToNode(ctx, address)
	if err != nil {
		return err
	}
	time.Sleep(rand.N(maxSnapshotDuration))
	return recipient.useRun(func(receiver *process, run *replicaRun) error {
		incoming, err := run.store.ReceiveCheckpoint(header.Term, "", checkpoint.FileNames())
		if err != nil {
			return err
		}
		for _, name := range checkpoint.FileNames() {
			err := incoming.AddFile(name, func(path string) error {
				file, err := checkpoint.OpenFile(name)
				if err != nil {
					return err
				}
				return receiver.copyAndCloseFile(ctx, file, path)
			})
			if err != nil {
				return err
			}
		}
		return run.replica.InstallSnapshot(ctx, header.CloneVT(), incoming)
	})
}

func (e endpoint) copyAndCloseFile(ctx context.Context, source vfs.File, path string) error {
	content, err := io.ReadAll(source)
	if err := errors.Join(err, source.Close()); err != nil {
		return err
	}
	return shipping.WriteFile(ctx, e.disk, path, content)
}
