package cell_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

type errorChannel chan *cellindexv1.Error

func (c errorChannel) CompleteCall(result *cell.Result, _ time.Time) { c <- result.Error }

func (errorChannel) SuspendCall() {}

func (errorChannel) RecordEvaluation() {}

func (c errorChannel) RepeatCall() { panic("a leader repeats no call") }

// countEntries submits calls together, and returns the number of log entries that they need.
func (f *fixture) countEntries(calls []*cell.Call) uint64 {
	leader, results := f.WaitForLeader(), make(errorChannel, len(calls))
	previousCount := leader.Replica().Status().Counters.EntriesProposed
	for _, call := range calls {
		call.Completer = results
	}
	f.GetReplica(leader).Submit(calls...)
	for range calls {
		require.Nil(f.t, <-results)
	}
	return leader.Replica().Status().Counters.EntriesProposed - previousCount
}

func (f *fixture) newDeletion(key routing.Key, objectCount, minKeySize int) *cell.Call {
	request := &cellindexv1.DeleteObjectsRequest{Account: account, Bucket: bucket}
	for i := range objectCount {
		request.Objects = append(request.Objects, &cellindexv1.ObjectIdentifier{
			Key: fmt.Sprintf("%0*d", minKeySize, i),
		})
	}
	return new(f.newCall(key, request.Envelope()))
}

func TestRetryResultsCountTowardTheEntrySize(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		unversioned := routing.Key{2}
		f.requireSuccess(f.newCall(
			unversioned,
			(&cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket}).Envelope(),
		))
		var calls []*cell.Call
		for range 32 {
			call := f.newDeletion(unversioned, 250, 1024) // A larger one would begin an entry anyway.
			// Only a quiet deletion retains keys: those of its rejected entries.
			deletion := call.Request.GetDeleteObjects()
			deletion.Quiet = true
			for _, object := range deletion.Objects[1:] {
				object.VersionId = "invalid"
			}
			calls = append(calls, call)
		}
		require.GreaterOrEqual(t, f.countEntries(calls), uint64(4), "each result has about 256 KiB")
	})
}

func TestOnlyLargeDeletionsBeginAnEntry(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		countEntriesAfterPut := func(objectCount int) uint64 {
			return f.countEntries([]*cell.Call{new(f.newPut(bucketKey, "k")), f.newDeletion(bucketKey, objectCount, 1)})
		}
		require.EqualValues(t, 1, countEntriesAfterPut(255))
		require.EqualValues(t, 2, countEntriesAfterPut(256))
	})
}

func TestGarbageRecordsCountTowardTheEntrySize(t *testing.T) {
	const bucketCount, objectCount = 16, 250
	runInCell(t, func(t *testing.T, f *fixture) {
		var deletions []*cell.Call
		for bucketIndex := range byte(bucketCount) {
			key := routing.Key{2, bucketIndex}
			calls := []*cell.Call{
				new(f.newCall(key, (&cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket}).Envelope())),
			}
			for i := range objectCount {
				put := f.newPut(key, strconv.Itoa(i))
				put.Request.GetPutObject().Location = make([]byte, 1024)
				calls = append(calls, &put)
			}
			f.countEntries(calls)
		}
		for bucketIndex := range byte(bucketCount) {
			deletions = append(deletions, f.newDeletion(routing.Key{2, bucketIndex}, objectCount, 1))
		}
		require.GreaterOrEqual(t,
			f.countEntries(deletions),
			uint64(4),
			"each deletion creates about 256 KiB of garbage records",
		)
	})
}
