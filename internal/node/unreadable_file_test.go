package node

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestNodeStartsWithOneUnreadableFile(t *testing.T) {
	for path, isRebuilt := range map[string]bool{
		testReplicaPath + "/manifest":   true,
		"/data/replicas/cell-009.1.tmp": false,
		"/data/generation.0":            false,
		"/data/generation.1":            false,
		"/data/identity.0":              false,
		"/data/LOCK":                    false,
		"/data/audit.log":               false,
		"/data/routing-map":             false,
		"/data/fences":                  false,
		"/data/restore":                 false,
	} {
		t.Run(path, func(t *testing.T) {
			runInRegion(t, 2, func(t *testing.T, r *testRegion) {
				require.NoError(t, r.putObject(testCell, "key"))
				r.b.powerOff()
				require.NoError(t, r.b.disk.MkdirAll("/data/replicas/cell-009.1.tmp", 0o750))
				r.b.disk.FS = errorfs.Wrap(r.b.disk.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Path == path {
						return syscall.EUCLEAN
					}
					return nil
				}))
				r.b.start()
				if isRebuilt {
					r.waitForRebuild(r.b, testCell)
				}
				r.waitUntilHealthy()
				r.requireKeys(testCell, "key")
			})
		})
	}
}
