package storage

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type prefetchRecorder struct {
	vfs.File
	chunks []int64
}

func (r *prefetchRecorder) Prefetch(offset, _ int64) error {
	r.chunks = append(r.chunks, offset/readChunkSize)
	return nil
}

func TestReadFile_FetchesEachChunkOnceWithinBudget(t *testing.T) {
	var budget atomic.Int64
	budget.Store(2)
	recorder := &prefetchRecorder{File: vfs.NewMemFile(make([]byte, 4*readChunkSize))}
	file := &readFile{File: recorder, chunkBudget: &budget}
	for _, chunk := range []int64{3, 3, 1, 0} {
		_, err := file.ReadAt(make([]byte, 10), chunk*readChunkSize+100)
		require.NoError(t, err)
	}
	require.Equal(t, []int64{3, 1}, recorder.chunks)
	require.NoError(t, file.Close())
	require.EqualValues(t, 2, budget.Load())
}
