package backup_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// killFollower returns the killed follower of lostCell, which has the writes so far, and the other voters.
func (f fixture) killFollower() (follower *devcluster.Process, otherVoters []string) {
	f.RequireCLI("cell", "scrub", lostCell.String())
	observed := f.WaitForCell(lostCell)
	index := slices.IndexFunc(observed.Voters, func(name string) bool { return name != observed.Leader })
	follower = f.FindNode(observed.Voters[index])
	follower.Kill()
	return follower, slices.Delete(observed.Voters, index, index+1)
}

// loseMajority destroys lostVoters before survivor starts, and returns the command that recovers the cell.
func (f fixture) loseMajority(survivor *devcluster.Process, lostVoters []string) []string {
	for _, name := range lostVoters {
		f.FindNode(name).Kill()
	}
	require.NoError(f.t, survivor.Start())
	f.destroyDisks(lostVoters...)
	f.waitUntil(func() bool { return f.RunCLI("cell", "recover", lostCell.String(), "--dry-run").ExitCode == 0 })
	return []string{
		"cell", "recover", lostCell.String(), "--keep-uncommitted", "--discard", strings.Join(lostVoters, ","),
		"--from", survivor.Name,
	}
}

func TestBackupReplacesASurvivorThatReferencesFreedLocations(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), startSeparateCells(t)
	bucket := f.createBucketIn(lostCell, "photos")
	f.RequireCLI("backup", "enable", store.url, "--restore-window", "2s")
	f.putObject(bucket, "key", "freed")
	survivor, lostVoters := f.killFollower()
	f.putObject(bucket, "key", "current")
	f.waitForDelivery(bucket, "freed")

	f.requireFailure(3, "has released garbage that is newer than the state", f.loseMajority(survivor, lostVoters)...)
	require.Regexp(t, `--from \S+ --discard=\S+ --region-id \S+\s+Add --accept-freed-locations if`,
		f.RunCLI("cell", "recover", lostCell.String()).Stdout)
	f.restoreCell(lostCell)
	request := &cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: "key"}
	response, err := f.client.GetObject(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, "current", string(response.Object.Location))
}
