package raftlog

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/directio"
)

func startQueue(t *testing.T) (*scheduling.Loop, *directio.Queue) {
	loop, err := scheduling.NewPollingLoop()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	queue, err := directio.NewQueue(loop)
	require.NoError(t, err)
	t.Cleanup(queue.Close)
	return loop, queue
}

func TestStartSyncAlternatesWithSyncAcrossSegments(t *testing.T) {
	const entryCount = 100
	_, queue := startQueue(t)
	directory := t.TempDir()
	log, err := Create(vfs.Default, directory)
	require.NoError(t, err)

	expected, startedCount, results := model{terms: []uint64{0}}, 0, make(chan error, 1)
	for index := range uint64(entryCount) {
		log.Append(nil, []*raftpb.Entry{newEntry(index+1, 1)})
		expected.terms = append(expected.terms, 1)
		// A record takes the blocking path while the spare or a step of a rotation is late.
		log.awaitBackgroundSteps()
		if log.CanStartSync(queue) {
			startedCount++
			log.StartSync(queue, func(err error) { results <- err })
		} else {
			results <- log.Sync()
		}
		require.NoError(t, <-results)
	}
	require.True(t, expected.matchesLog(t, log))
	hasDirectIO := log.segments[len(log.segments)-1].direct.Load() != nil
	require.Equal(t, hasDirectIO, startedCount > entryCount/2)
	require.Greater(t, len(log.segments), 2)
	require.NoError(t, log.Close())

	log, err = Open(vfs.Default, directory)
	require.NoError(t, err)
	require.True(t, expected.matchesLog(t, log))
	require.NoError(t, log.Close())
}

func TestJournal_CommitsConcurrentLogsOnARealDisk(t *testing.T) {
	const logCount, entryCount = 4, 300
	loop, queue := startQueue(t)
	parent := t.TempDir()
	config := JournalConfig{
		FS: vfs.Default, Directory: parent + journalDirectory, Loop: loop, Queue: queue,
		IsEnabled: func() bool { return true }, Logger: slog.Default(),
	}
	journal := OpenJournal(config)
	journal.minSnapshotInterval = 0
	var logs []*Log
	var writers sync.WaitGroup
	for index := range logCount {
		created, err := Create(vfs.Default, parent+getLogDirectory(index))
		require.NoError(t, err)
		require.NoError(t, created.Close())
		log, err := OpenWithOptions(vfs.Default, created.directory, OpenOptions{Journal: journal})
		require.NoError(t, err)
		logs = append(logs, log)
		writers.Go(func() {
			for (log.LastIndex() < entryCount || len(log.journaled) == 0) && !t.Failed() {
				commitSmallEntries(t, log, 1)
			}
		})
	}
	writers.Wait()
	for _, log := range logs {
		requireSmallEntries(t, log, log.LastIndex())
		log.isWriting = true // As after a failed write, Close leaves the stream in the journal.
		require.NoError(t, log.Close())
	}
	require.NoError(t, journal.Close())

	journal = OpenJournal(config)
	require.False(t, journal.IsCopy())
	for _, closed := range logs {
		log, err := OpenWithOptions(vfs.Default, closed.directory, OpenOptions{Journal: journal})
		require.NoError(t, err)
		requireSmallEntries(t, log, closed.LastIndex())
		require.NoError(t, log.Close())
	}
	require.NoError(t, journal.Close())
}
