package storage

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/kv"
	"github.com/vokara/cellindex/internal/wait"
)

// backgroundRetryDelay separates the attempts of a failing flush or compaction,
// which Pebble repeats at once.
const backgroundRetryDelay = 500 * time.Millisecond

// IsCorruption reports whether err shows that a store's files are damaged.
func IsCorruption(err error) bool { return errors.Is(err, kv.ErrCorruption) }

// classifyError makes Pebble's reports of damaged files a kv.ErrCorruption.
func classifyError(err error) error {
	if err != nil && pebble.IsCorruptionError(err) && !errors.Is(err, kv.ErrCorruption) {
		return fmt.Errorf("%w: %w", kv.ErrCorruption, err)
	}
	return err
}

// health carries faults from Pebble's background goroutines to a store's callers.
//
// Corruption and errors that Pebble considers fatal fail the store for good:
// it opens no view, applies nothing, and creates and deletes no file. Other
// errors, such as a full disk, are retried, and reach only a caller that waits
// for a flush.
type health struct {
	// failed ends with the first permanent fault as its cause.
	failed context.Context
	fail   context.CancelCauseFunc
	// closing ends when Store.Close begins.
	closing    context.Context
	beginClose context.CancelFunc

	// flushErrors holds the error of the last flush, if that failed.
	flushErrors       chan error
	isNextFileDelayed atomic.Bool
}

func newHealth() *health {
	h := &health{flushErrors: make(chan error, 1)}
	h.failed, h.fail = context.WithCancelCause(context.Background())
	h.closing, h.beginClose = context.WithCancel(context.Background())
	return h
}

func (h *health) getFailure() error {
	if h.failed.Err() == nil {
		return nil
	}
	return context.Cause(h.failed)
}

func (h *health) delayNextFile() { h.isNextFileDelayed.Store(true) }

// recordFlush is called by one flush at a time. Pebble also reports an error
// for a flush that succeeds without output, so only I/O errors count.
func (h *health) recordFlush(err error) {
	h.clearFlushError()
	if _, isIOError := errors.AsType[syscall.Errno](err); isIOError {
		h.flushErrors <- err
	}
}

func (h *health) clearFlushError() {
	select {
	case <-h.flushErrors:
	default:
	}
}

// waitForFlush waits until flushed is closed or the next attempt fails.
func (h *health) waitForFlush(flushed <-chan struct{}) error {
	h.clearFlushError()
	select {
	case err := <-h.flushErrors:
		return fmt.Errorf("flush memtable: %w", err)
	case <-flushed:
	case <-h.failed.Done():
	}
	return h.getFailure()
}

// guardedFS is the file system of one store's Pebble database.
type guardedFS struct {
	vfs.FS
	health *health
}

func (fs guardedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.health.isNextFileDelayed.Swap(false) {
		wait.Sleep(fs.health.closing, backgroundRetryDelay)
	}
	if err := fs.health.getFailure(); err != nil {
		return nil, err
	}
	return fs.FS.Create(path, category)
}

// Remove keeps the tables of a failed store, because a manifest record whose
// sync failed may yet be durable and refer to them.
func (fs guardedFS) Remove(path string) error {
	if err := fs.health.getFailure(); err != nil {
		return err
	}
	return fs.FS.Remove(path)
}

func (fs guardedFS) Unwrap() vfs.FS { return fs.FS }
