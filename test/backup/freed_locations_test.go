package backup_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func (f fixture) waitForDelivery(bucket, location string) {
	f.waitUntil(func() bool {
		f.putObject(bucket, "tick", "") // The end of the backup follows the last entry.
		return slices.Contains(f.fetchGarbage(), location)
	})
}

func TestBackupOfADrillIsRefusedOnceItsSourceHasFreedLocations(t *testing.T) {
	t.Parallel()
	sourceStore, drillStore := newDirectoryStore(t), newDirectoryStore(t)
	source := newFixture(t, devtest.Start(t, devcluster.Config{}))
	source.RequireCLI("bucket", "create", "acme/photos")
	source.putObject("photos", "key", "freed")
	source.RequireCLI("backup", "enable", sourceStore.url)
	drill := devtest.Start(t, devcluster.Config{BackupURL: sourceStore.url})
	drill.RequireCLI("backup", "enable", drillStore.url)
	devcluster.KillAll(drill.Nodes...)
	require.NoError(t, tryRegionRestore(t, drillStore.url))

	source.RequireCLI("backup", "enable", sourceStore.url, "--restore-window", "1s", "--confirm")
	source.putObject("photos", "key", "current")
	source.waitForDelivery("photos", "freed")
	require.ErrorContains(t, tryRegionRestore(t, drillStore.url), "has released the garbage")
	require.NoError(t, tryRegionRestore(t, drillStore.url, "--accept-freed-locations"))

	require.NoError(t, devcluster.StartAll(drill.Nodes...))
	drill.WaitUntil(devcluster.IsFullyReplicated)
	fixture{Region: drill, t: t}.requireFailure(3, "has released the garbage", "garbage", "resume", "--confirm")
	source.RequireCLI("backup", "verify")
	drill.RequireCLI("garbage", "resume", "--confirm", "--accept-freed-locations")
}

func TestRefusedEnableKeepsABackupRetired(t *testing.T) {
	t.Parallel()
	retired, current := newDirectoryStore(t), newDirectoryStore(t)
	f := newFixture(t, devtest.Start(t, devcluster.Config{}))
	f.RequireCLI("backup", "enable", retired.url)
	f.RequireCLI("backup", "enable", current.url, "--confirm")
	current.stop()
	f.requireFailure(3, "cannot be marked as retired", "backup", "enable", retired.url, "--confirm")
	f.requireFailure(1, "has retired its backup", "backup", "verify", retired.url)
}
