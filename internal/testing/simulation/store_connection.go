package simulation

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/storage/blob"
)

// maxStoreLatency lets a failover or a move overtake a call to the backup store.
const maxStoreLatency = 20 * time.Millisecond

// refusedDeletionDuration stands for the retries of an S3 client.
const refusedDeletionDuration = 700 * time.Millisecond

var (
	errDeletionRefused  = errors.New("the backup store refuses deletions")
	errStoreUnreachable = errors.New("the backup store is unreachable")
	errStoreFull        = errors.New("the backup store is full")
)

// storeConnection is the backup store as one process sees it.
type storeConnection struct {
	blob.Store
	machine *Machine
	// hasEnded is true once the process has been killed or has lost power. Its goroutines still run for a while.
	hasEnded *atomic.Bool
}

// sendRequest ignores the context, because a request that has left reaches the store regardless.
func (c storeConnection) sendRequest() error {
	if c.hasEnded.Load() || c.machine.isStoreUnreachable.Load() {
		return errStoreUnreachable
	}
	time.Sleep(rand.N(maxStoreLatency))
	return nil
}

func (c storeConnection) Put(ctx context.Context, path string, content blob.Content) error {
	if err := cmp.Or(ctx.Err(), c.sendRequest()); err != nil {
		return err
	}
	if c.machine.isStoreFull.Load() {
		return errStoreFull
	}
	time.Sleep(time.Duration(c.machine.extraUploadDuration.Load()))
	return cmp.Or(c.Store.Put(context.WithoutCancel(ctx), path, content), ctx.Err())
}

func (c storeConnection) Get(ctx context.Context, path string) (io.ReadCloser, error) {
	if err := c.sendRequest(); err != nil {
		return nil, err
	}
	return c.Store.Get(ctx, path)
}

func (c storeConnection) List(ctx context.Context, directory, startAfter string) ([]blob.Entry, error) {
	if err := c.sendRequest(); err != nil {
		return nil, err
	}
	return c.Store.List(ctx, directory, startAfter)
}

func (c storeConnection) ListTree(ctx context.Context, directory, startAfter string) ([]blob.Entry, error) {
	if err := c.sendRequest(); err != nil {
		return nil, err
	}
	return c.Store.ListTree(ctx, directory, startAfter)
}

func (c storeConnection) Delete(ctx context.Context, path string) error {
	if err := c.sendRequest(); err != nil {
		return err
	}
	if c.machine.refusesDeletions.Load() {
		time.Sleep(refusedDeletionDuration)
		return errDeletionRefused
	}
	return c.Store.Delete(ctx, path)
}

func (c storeConnection) OpenSubdirectory(name string) blob.Store {
	c.Store = c.Store.OpenSubdirectory(name)
	return c
}

// DisconnectFromStore fails the machine's calls to the backup store until reconnect is called.
func (m *Machine) DisconnectFromStore() (reconnect func()) {
	m.isStoreUnreachable.Store(true)
	return func() { m.isStoreUnreachable.Store(false) }
}

// RefuseUploads fails the machine's uploads to the backup store, and no other call, until accept is called.
func (m *Machine) RefuseUploads() (accept func()) {
	m.isStoreFull.Store(true)
	return func() { m.isStoreFull.Store(false) }
}

// RefuseDeletions fails the machine's deletions in the backup store, and no other call, until accept is called.
func (m *Machine) RefuseDeletions() (accept func()) {
	m.refusesDeletions.Store(true)
	return func() { m.refusesDeletions.Store(false) }
}

// SlowDownUploads adds duration to each upload to the backup store until restore is called.
func (m *Machine) SlowDownUploads(duration time.Duration) (restore func()) {
	m.extraUploadDuration.Store(int64(duration))
	return func() { m.extraUploadDuration.Store(0) }
}
