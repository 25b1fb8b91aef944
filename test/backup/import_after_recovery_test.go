package backup_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportRefusesALocationWhoseDeliveryARecoveryCanHaveLost(t *testing.T) {
	t.Parallel()
	f := startSeparateCells(t)
	exportAndDelete := func(bucket string) (importArguments []string) {
		name, path := account+"/"+bucket, filepath.Join(t.TempDir(), "export")
		f.putObject(bucket, "key", "location-in-"+bucket)
		f.RequireCLI("bucket", "export", name, path)
		f.RequireCLI("object", "delete", name+"/key")
		return []string{"bucket", "import", name, path}
	}
	earlierBucket := f.createBucketIn(lostCell, "earlier")
	earlierImport := exportAndDelete(earlierBucket)
	survivor, lostVoters := f.killFollower()
	f.waitUntil(func() bool { return len(f.fetchGarbage()) == 1 })
	f.RequireCLI(append(f.loseMajority(survivor, lostVoters), "--accept-freed-locations")...)
	f.WaitForCell(lostCell)

	f.requireFailure(3, "--accept-unverified-locations", earlierImport...)
	require.Empty(t, f.listKeys(earlierBucket))
	f.RequireCLI(append(earlierImport, "--accept-unverified-locations")...)
}

func TestImportRefusesALostWriteAfterARecoveryThatAcceptedFreedLocations(t *testing.T) {
	t.Parallel()
	f := startSeparateCells(t)
	bucket, path := f.createBucketIn(lostCell, "lost"), filepath.Join(t.TempDir(), "export")
	// The recovered cell must own the span of newName, which may need a move.
	name, newName := account+"/"+bucket, account+"/"+f.createBucketIn(lostCell, "new")
	f.RequireCLI("bucket", "delete", newName)
	survivor, lostVoters := f.killFollower()
	f.putObject(bucket, "key", "freed")
	f.RequireCLI("bucket", "export", name, path)
	f.RequireCLI("object", "delete", name+"/key")
	f.waitUntil(func() bool { return len(f.fetchGarbage()) == 1 })
	f.RequireCLI(append(f.loseMajority(survivor, lostVoters), "--accept-freed-locations")...)
	f.WaitForCell(lostCell)

	f.requireFailure(3, "--accept-unverified-locations", "bucket", "import", name, path)
	f.RequireCLI("bucket", "move", name)
	f.requireFailure(3, "--accept-unverified-locations", "bucket", "import", name, path)
	require.Empty(t, f.listKeys(bucket))
	f.RequireCLI("bucket", "import", name, path, "--accept-unverified-locations")
	f.RequireCLI("bucket", "create", newName)
	f.requireFailure(3, "--accept-unverified-locations", "bucket", "import", newName, path)
}
