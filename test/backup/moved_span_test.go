package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The destination serves the span, so nothing that it releases concerns the recovered source.
func TestOldSurvivorThatMissedAMoveRelinquishesItsSpan(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), startSeparateCells(t)
	f.RequireCLI("backup", "enable", store.url, "--restore-window", "1h")
	bucket := f.createBucketIn(lostCell, "moved")
	f.putObject(bucket, "key", "freed")
	f.waitForBackup()
	survivor, lostVoters := f.killFollower()
	f.RequireCLI("object", "delete", account+"/"+bucket+"/key")
	f.RequireCLI("bucket", "move", account+"/"+bucket)
	command := f.loseMajority(survivor, lostVoters)
	// The window shrinks only now, so that the source has released nothing, however long the move took.
	f.enableWithoutLostCell(store.url, "--restore-window", "1s", "--confirm")
	span := routing.SingleKeySpan(routing.MustParseMap(f.client.Map()).Hasher().Key(account, bucket))
	f.waitUntil(func() bool {
		f.putObject(bucket, "tick", "") // The end of the backup follows the last entry.
		page, err := f.client.FetchGarbage(t.Context(), &cellindexv1.FetchGarbageRequest{Span: span.Proto()})
		require.NoError(t, err)
		return len(page.Records) > 0
	})

	require.Contains(t, f.RequireCLI(command...), "relinquished")
	f.WaitForCell(lostCell)
	require.Equal(t, []string{"tick"}, f.listKeys(bucket))
}
