package datadir

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/kv"
)

const testPath = "/var/lib/cellindex"

func openDirectory(t *testing.T, fs vfs.FS) *Directory {
	t.Helper()
	directory, err := Open(fs, testPath, "node-1")
	require.NoError(t, err)
	return directory
}

func reopenAfterPowerLoss(t *testing.T, fs *vfs.MemFS) *Directory {
	t.Helper()
	return openDirectory(t, fs.CrashClone(vfs.CrashCloneCfg{}))
}

func listReplicas(t *testing.T, directory *Directory) []ReplicaName {
	t.Helper()
	names, err := directory.ListReplicas()
	require.NoError(t, err)
	return names
}

func TestOpenRefusesALockedDirectory(t *testing.T) {
	path := t.TempDir()
	first, err := Open(vfs.Default, path, "node-1")
	require.NoError(t, err)
	_, err = Open(vfs.Default, path, "node-1")
	require.ErrorContains(t, err, "another process may be using")

	require.NoError(t, first.Close())
	second, err := Open(vfs.Default, path, "node-1")
	require.NoError(t, err)
	require.NoError(t, second.Close())
}

func TestOpenRefusesAnotherNodesDirectory(t *testing.T) {
	fs := vfs.NewMem()
	require.NoError(t, openDirectory(t, fs).Close())
	_, err := Open(fs, testPath, "node-2")
	require.EqualError(
		t,
		err,
		`open data directory /var/lib/cellindex: it belongs to node "node-1", but this node is "node-2"`,
	)
}

func TestOpenRefusesANewerFormat(t *testing.T) {
	fs := vfs.NewMem()
	directory := openDirectory(t, fs)
	require.NoError(t, directory.writeIdentity(identity{FormatVersion: 99, NodeName: "node-1"}))
	require.NoError(t, directory.Close())
	_, err := Open(fs, testPath, "node-1")
	require.ErrorContains(t, err, "format version is 99, but this build reads at most 5")
}

func TestRegionBindingIsDurable(t *testing.T) {
	fs := vfs.NewCrashableMem()
	require.NoError(t, openDirectory(t, fs).BindRegion(t.Context(), "east"))

	directory := reopenAfterPowerLoss(t, fs)
	require.NoError(t, directory.BindRegion(t.Context(), "east"))
	require.EqualError(
		t,
		directory.BindRegion(t.Context(), "west"),
		`node node-1 belongs to region "east", not to region "west"`,
	)
}

func TestCorruptIdentityIsRepairedFromItsCopy(t *testing.T) {
	fs := vfs.NewMem()
	directory := openDirectory(t, fs)
	require.NoError(t, directory.BindRegion(t.Context(), "east"))
	corruptFile := func(name string) {
		require.NoError(t, atomicfile.Write(fs, directory.Path(name), []byte("not an identity")))
	}
	for _, name := range identityFileNames {
		require.NoError(t, directory.Close())
		corruptFile(name)
		directory = openDirectory(t, fs)
		require.Equal(t, "east", directory.RegionID())
	}

	require.NoError(t, directory.Close())
	for _, name := range identityFileNames {
		corruptFile(name)
	}
	_, err := Open(fs, testPath, "node-1")
	require.ErrorIs(t, err, kv.ErrCorruption)
}

func TestReplicaDirectoriesAppearAndDisappearAtomically(t *testing.T) {
	fs := vfs.NewCrashableMem()
	directory := openDirectory(t, fs)
	expected := []ReplicaName{{0, 1}, {7, 2}, {7, 10}}
	for i, name := range expected {
		require.NoError(t, directory.CreateReplica(name, func(string) error {
			require.NoError(t, atomicfile.SyncDirectory(fs, directory.Path(ReplicasName)))
			require.Equal(t, expected[:i], listReplicas(t, reopenAfterPowerLoss(t, fs)))
			return nil
		}))
	}
	failure := errors.New("populate failed")
	require.ErrorIs(t, directory.CreateReplica(ReplicaName{9, 1}, func(string) error { return failure }), failure)
	require.Equal(t, expected, listReplicas(t, reopenAfterPowerLoss(t, fs)))

	require.NoError(t, directory.DeleteReplica(expected[0]))
	require.Equal(t, expected[1:], listReplicas(t, reopenAfterPowerLoss(t, fs)))
}

func TestArchiveReplicaNeverOverwrites(t *testing.T) {
	directory, name := openDirectory(t, vfs.NewMem()), ReplicaName{7, 1}
	for _, expected := range []string{"cell-007.1", "cell-007.2"} {
		require.NoError(t, directory.CreateReplica(name, func(string) error { return nil }))
		actual, err := directory.ArchiveReplica(name)
		require.NoError(t, err)
		require.Equal(t, directory.Path(archiveName, expected), actual)
	}
	require.Empty(t, listReplicas(t, directory))
}
