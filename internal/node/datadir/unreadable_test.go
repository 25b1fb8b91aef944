package datadir

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// damageInodes returns fs with files that can be neither opened nor replaced.
func damageInodes(fs vfs.FS, names ...string) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		path := operation.Path
		if operation.Kind == errorfs.OpRename {
			path = strings.TrimSuffix(path, ".tmp")
		}
		for _, name := range names {
			if path == "/data/"+name {
				return syscall.EUCLEAN
			}
		}
		return nil
	}))
}

func useDirectory(t *testing.T, fs vfs.FS, use func(*Directory)) {
	directory, err := Open(fs, "/data", "node")
	require.NoError(t, err)
	use(directory)
	require.NoError(t, directory.Close())
}

func TestIdentityChangesBesideADamagedInodeAreKept(t *testing.T) {
	for _, name := range []string{"identity.0", "identity.1", "identity.0.tmp"} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			useDirectory(t, fs, func(*Directory) {})
			useDirectory(t, damageInodes(fs, name), func(directory *Directory) {
				require.NoError(t, directory.BindRegion(t.Context(), "region"))
				require.NoError(t, directory.RaiseFormatVersion(t.Context(), peerpb.CurrentProtocol))
			})
			// The second damage needs the spare. In the intact fs, the outdated copy is readable again.
			for _, later := range []vfs.FS{damageInodes(fs, "identity.0", "identity.1"), fs} {
				useDirectory(t, later, func(directory *Directory) {
					require.Equal(t, identity{maxFormatVersion, "node", "region"}, *directory.identity.Load())
				})
			}
		})
	}
}

func TestDirectoryWithADamagedLockFileAdmitsOneProcess(t *testing.T) {
	fs := vfs.NewMem()
	first, second := damageInodes(fs, "LOCK"), damageInodes(fs, "LOCK.spare")
	for _, pair := range [][2]vfs.FS{{first, first}, {first, fs}, {fs, first}, {second, fs}, {fs, second}} {
		useDirectory(t, pair[0], func(*Directory) {
			_, err := Open(pair[1], "/data", "node")
			require.ErrorContains(t, err, "another process")
		})
	}
	_, err := Open(damageInodes(fs, "LOCK", "LOCK.spare"), "/data", "node")
	require.ErrorIs(t, err, syscall.EUCLEAN)
}
