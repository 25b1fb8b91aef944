package datadir

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestKnownIssueOneUnreplaceableIdentityCopyStopsTheStart(t *testing.T) {
	fs := vfs.NewMem()
	directory, err := Open(fs, "/data", "node")
	require.NoError(t, err)
	require.NoError(t, directory.Close())
	_, err = Open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isReplacement := operation.Kind == errorfs.OpRename && operation.Path == "/data/identity.0.tmp"
		if operation.Path == "/data/identity.0" || isReplacement {
			return syscall.EUCLEAN
		}
		return nil
	})), "/data", "node")
	knownissue.ExpectFailure(t, "unreadable-identity", errors.Is(err, syscall.EUCLEAN))
}
