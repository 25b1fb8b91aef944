package index

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestSplitCatchesUpWithAFeedThatGrowsFasterThanItsTransfer(t *testing.T) {
	f := newFeedFixture(t)
	putBatches := func() {
		for range 3 {
			for _, key := range []string{"a", "z"} {
				f.executeRequest(&pb.PutObjectRequest{Key: key, ContentType: strings.Repeat("t", 1000)})
			}
			f.getObject("a", "") // It ends the batch, and so the chunk.
		}
	}
	putBatches()
	split, err := f.beginSplit("m")
	require.NoError(t, err)
	require.NoError(t, f.countRecords(split))
	cell, scope := f.findPartition("m")
	limits := MigrationLimits{WriteCount: 512, WriteSize: 4000, ScanCount: 512} // A step moves two chunks.
	isLast := false
	for stepCount := 0; stepCount < 50 && !isLast; stepCount++ {
		putBatches()
		step, err := PlanGarbageTransfer(cell.store, scope.getPartition().Start(), split, limits)
		require.NoError(t, err)
		f.applyTransfer(step)
		isLast = step.IsLast
	}
	require.True(t, isLast)
	putBatches()
	require.NoError(t, f.finishSplit(split))
	f.requireExactRecords()
}

func TestWritesDuringASplitAddNothingToItsTransfer(t *testing.T) {
	f := newFeedFixture(t)
	split, err := f.beginSplit("m")
	require.NoError(t, err)
	for _, location := range []string{"first", "second"} {
		for _, key := range []string{"a", "z"} {
			f.executeRequest(&pb.PutObjectRequest{Key: key, Location: []byte(location)})
		}
	}
	step := f.planTransfer("a", split)
	require.Empty(t, step.chunks)
	require.Empty(t, step.changeChunks)
	require.NoError(t, f.countRecords(split))
	require.NoError(t, f.finishSplit(split))
	f.requireExactRecords()
}

func TestChangesThatFillSeveralChunksDuringASplitKeepTheirContent(t *testing.T) {
	f := newFeedFixture(t)
	reader := f.newBucketReader()
	_, err := f.beginSplit("m")
	require.NoError(t, err)
	// One batch exceeds both limits of a chunk.
	var expected []string
	for i := range 3 * maxChangeChunkCount {
		contentType := strings.Repeat("t", 1+i/maxChangeChunkCount*1000)
		key := fmt.Sprint([]string{"a", "z"}[i%2], i)
		f.executeRequest(&pb.PutObjectRequest{Key: key, ContentType: contentType, Etag: key})
		expected = append(expected, key+" "+contentType)
	}
	var actual []string
	for _, change := range reader.catchUp() {
		if version := change.GetVersion(); version != nil {
			actual = append(actual, version.Etag+" "+version.ContentType)
		}
	}
	require.Equal(t, expected, actual)
}

func TestRepeatedSplitKeepsTheProgressOfItsTransfer(t *testing.T) {
	f := newFeedFixture(t)
	putObjects := func(location string) {
		for _, key := range []string{"a", "z"} {
			f.executeRequest(&pb.PutObjectRequest{Key: key, Location: []byte(location)})
		}
		f.getObject("a", "")
	}
	putObjects("first")
	putObjects("second")
	split, err := f.beginSplit("m")
	require.NoError(t, err)
	for isLast := false; !isLast; {
		step := f.planTransfer("a", split)
		f.applyTransfer(step)
		isLast = step.IsLast
	}
	putObjects("third")

	_, err = f.beginSplit("n")
	require.ErrorIs(t, err, pb.Error_UNAVAILABLE)
	split, err = f.beginSplit("m")
	require.NoError(t, err)
	putObjects("fourth")
	require.Zero(t, f.planTransfer("a", split).WriteSize)
	require.NoError(t, f.countRecords(split))
	require.NoError(t, f.finishSplit(split))
	f.requireExactRecords()
}

func TestTrimDuringASplitAccountsForChunksThatMoveAfterItsPlan(t *testing.T) {
	for stepCount := range 4 {
		f := newFeedFixture(t)
		for range 3 {
			for _, key := range []string{"a", "z"} {
				f.executeRequest(&pb.PutObjectRequest{Key: key})
			}
			f.getObject("a", "")
		}
		split, err := f.beginSplit("m")
		require.NoError(t, err)
		f.applyTransfer(f.planTransfer("a", split))
		trim := f.planTrim("a", time.Hour, 0)
		require.NotNil(t, trim)
		for range stepCount {
			f.applyTransfer(f.planTransfer("a", split))
		}
		f.applyTrim(trim)
		require.Nil(t, f.planTrim("a", time.Hour, 0))
		f.requireExactRecords()
	}
}
