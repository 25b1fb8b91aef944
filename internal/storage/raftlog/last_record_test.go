package raftlog

import (
	"path"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/storage/faultfs"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestKnownIssueDamagedLastRecordPassesForATornOne(t *testing.T) {
	const syncedIndex = 13
	log, fs := createLogWithEntries(t, syncedIndex)
	offsets := log.active.listVulnerableOffsets()
	require.NoError(t, faultfs.FlipByte(log.active.file, offsets[len(offsets)-1]))
	require.NoError(t, log.active.file.SyncData())
	require.NoError(t, log.marker.recordSize(&segment{sequence: log.active.sequence, header: log.active.header}))
	require.NoError(t, log.marker.file.SyncData()) // It has the content from its last sync.

	reopened, err := Open(fs.LosePower(), testDirectory)
	knownissue.ExpectFailure(t, "lost-last-record", err == nil && reopened.LastIndex() == syncedIndex-1)
}

func TestKnownIssueLostSegmentWithOneRecordPassesForATornOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lacksSyncedEntry := func(disk crashedDisk) bool {
			names, err := disk.List(testDirectory)
			require.NoError(t, err)
			names = slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != segmentSuffix })
			require.NoError(t, disk.Remove(disk.PathJoin(testDirectory, slices.Max(names))))
			log, err := Open(disk, testDirectory)
			if err != nil {
				return false
			}
			defer log.Close()
			return log.LastIndex() < disk.syncedIndex
		}
		isLost := false
		for seed := range uint64(4) {
			isLost = isLost || slices.ContainsFunc(listCrashedDisks(t, seed), lacksSyncedEntry)
		}
		knownissue.ExpectFailure(t, "lost-last-record", isLost)
	})
}
