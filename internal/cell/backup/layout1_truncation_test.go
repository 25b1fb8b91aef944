package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/filedamage"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestKnownIssueCheckMissesALayout1SegmentTruncatedBeforeItsFirstListing(t *testing.T) {
	b, volume := newTestBackup(t), newVolume(1, 0, 0)
	segments := b.addSegments(volume, link{}, "ab", "cd", "ef")
	for index := range uint64(len(segments)) {
		b.addSnapshot(volume, 2*index)
	}
	earlierLeader := newHistory(b.cellBackup)
	require.Empty(t, b.findDamagedSnapshots(earlierLeader))
	require.NoError(t, filedamage.Truncate(b.getSegmentPath(segments[1])))
	knownissue.ExpectFailure(t, "layout-1-truncation", len(b.findDamagedSnapshots(newHistory(b.cellBackup))) == 0)
	require.Len(t, b.findDamagedSnapshots(earlierLeader), 1)
}
