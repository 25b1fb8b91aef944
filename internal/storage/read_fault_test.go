package storage

import (
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

func TestUnreadableTableIsNotRetriedWithoutAPause(t *testing.T) {
	const maxAttemptCount = 1000
	for name, test := range map[string]struct {
		kind               errorfs.OpKind
		injected, expected error
	}{
		"failed open":     {errorfs.OpOpen, syscall.EIO, syscall.EIO},
		"failed stat":     {errorfs.OpFileStat, syscall.EIO, syscall.EIO},
		"truncated table": {errorfs.OpFileReadAt, io.EOF, kv.ErrCorruption},
		"no descriptor":   {errorfs.OpOpen, syscall.EMFILE, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var attemptCount atomic.Int64
				// The fault ends after maxAttemptCount, because the simulated clock stops while a goroutine spins.
				store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == test.kind && isTablePath(operation.Path) &&
						attemptCount.Add(1) < maxAttemptCount {
						return test.injected
					}
					return nil
				})))
				for index := range uint64(2 * compactedSublevelCount) {
					if store.Apply(index+1, 1, makeEntryEffects(index+1)) == nil {
						_ = store.Flush() // The next Apply returns a failure too.
					}
				}
				time.Sleep(10 * time.Second)

				require.NotZero(t, attemptCount.Load())
				require.Less(t, attemptCount.Load(), int64(maxAttemptCount))
				require.ErrorIs(t, store.Apply(100, 1), test.expected)
			})
		})
	}
}
