package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/filedamage"
)

func TestCheckFindsALayout1SegmentTruncatedBeforeItsFirstListing(t *testing.T) {
	b, volume := newTestBackup(t), newVolume(1, 0, 0)
	segments := b.addSegments(volume, Link{}, "ab", "cd", "ef")
	for index := range uint64(len(segments)) {
		b.addSnapshot(volume, 2*index)
	}
	require.NoError(t, filedamage.Truncate(b.getSegmentPath(segments[1])))
	require.NotEmpty(t, b.findDamagedSnapshots(NewHistory(b.CellBackup)))
}

func TestConsecutiveChecksReadEachSegmentOfALongLayout1LogOnce(t *testing.T) {
	b, volume := newTestBackup(t), newVolume(1, 0, 0)
	b.addSnapshot(volume, 0)
	damaged := b.addSegment(volume, Link{}, "a")
	end := damaged.GetEnd()
	for range maxLayout1ReadCount {
		end = b.addSegment(volume, end, "a").GetEnd()
	}
	b.addSnapshot(volume, end.Index-1)
	require.NoError(t, filedamage.Truncate(b.getSegmentPath(damaged)))
	checked := NewHistory(b.CellBackup)
	b.findDamagedSnapshots(checked)
	require.True(t, checked.HasUnreadSegments)

	b.store.requestCount.Store(0)
	require.Len(t, b.findDamagedSnapshots(checked), 1)
	require.False(t, checked.HasUnreadSegments)
	require.Less(t, b.store.requestCount.Load(), int64(50))
}
