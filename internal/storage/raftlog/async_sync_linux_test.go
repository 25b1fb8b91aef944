package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/directio"
)

func TestStartSyncAlternatesWithSyncAcrossSegments(t *testing.T) {
	const entryCount = 100
	loop, err := scheduling.NewPollingLoop()
	require.NoError(t, err)
	defer loop.Close()
	queue, err := directio.NewQueue(loop)
	require.NoError(t, err)
	defer queue.Close()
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
