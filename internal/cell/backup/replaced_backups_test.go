package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell"
)

func TestMergeListsOnlyABackupThatNoUpdateHasRetired(t *testing.T) {
	applyUpdates := newUpdater(t)
	setURL := func(url string) *retentionUpdate { return &retentionUpdate{BackupUrl: &url} }
	initial := applyUpdates(&cellindexv1.RetentionSettings{}, setURL("file:///initial"))
	missed := applyUpdates(initial, setURL("file:///missed"))
	for url, expected := range map[string][]string{
		"file:///later": {"file:///missed"}, "": {"file:///missed"}, "file:///missed/": nil,
	} {
		later := applyUpdates(initial, setURL(url))
		require.Same(t, later, cell.MergeRetention(initial, later))
		merged := cell.MergeRetention(missed, later)
		require.Equal(t, expected, cell.ListUnretiredURLs(merged))
		require.Empty(t, cell.ListUnretiredURLs(applyUpdates(merged, setURL("file:///missed"))))
		require.Equal(t, expected, cell.ListUnretiredURLs(applyUpdates(merged, &retentionUpdate{})))

		abandoned := applyUpdates(merged, &retentionUpdate{AbandonStore: true})
		for index := range 40 {
			for _, stale := range []*cellindexv1.RetentionSettings{initial, merged} {
				require.Same(t, abandoned, cell.MergeRetention(stale, abandoned))
			}
			abandoned = applyUpdates(abandoned, setURL(fmt.Sprint("file:///next-", index)))
		}
		require.Len(t, abandoned.ReplacedBackups, 16)
	}
}

func TestMergeDoesNotListABackupThatAnEarlierReleaseHasReplaced(t *testing.T) {
	applyUpdates := newUpdater(t)
	setURL := func(url string) *retentionUpdate { return &retentionUpdate{BackupUrl: &url} }
	stale := applyUpdates(&cellindexv1.RetentionSettings{}, setURL("file:///retired"))
	disabled := applyUpdates(stale, setURL(""))
	stale.SettingRevisions, disabled.SettingRevisions, disabled.ReplacedBackups = nil, nil, nil
	missed := applyUpdates(disabled, setURL("file:///missed"))
	for _, update := range []*retentionUpdate{{GarbagePaused: new(false)}, setURL(""), setURL("file:///later")} {
		later := applyUpdates(disabled, update, &retentionUpdate{})
		require.Empty(t, cell.ListUnretiredURLs(cell.MergeRetention(stale, later)))
		require.Same(t, later, cell.MergeRetention(later, stale))

		staleButUpdated := applyUpdates(stale, &retentionUpdate{GarbagePaused: new(false)})
		merged := cell.MergeRetention(staleButUpdated, later)
		require.Empty(t, cell.ListUnretiredURLs(cell.MergeRetention(stale, merged)))
	}
	merged := cell.MergeRetention(missed, applyUpdates(disabled, setURL("file:///later")))
	require.Equal(t, []string{"file:///missed"}, cell.ListUnretiredURLs(merged))
}
