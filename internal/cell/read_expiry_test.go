package cell_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// errorCollector receives the Result.Error of each call of a batch.
type errorCollector chan *cellindexv1.Error

func (c errorCollector) CompleteCall(result *cell.Result, _ time.Time) { c <- result.Error }
func (errorCollector) SuspendCall()                                    {}
func (errorCollector) RecordEvaluation()                               {}
func (errorCollector) RepeatCall()                                     { panic("no write affects the reads") }

func TestBatchExecutesFewReadsAfterTheirTimeout(t *testing.T) {
	const batchSize = 100
	runInCell(t, func(t *testing.T, f *fixture) {
		f.requireSuccess(f.newPut(bucketKey, "a"))
		time.Sleep(time.Second) // The followers apply the write.
		leader := f.WaitForLeader()
		for _, node := range []*replicatest.Node{leader, f.ListOthers(leader)[0]} {
			for timeout, expectedCount := range map[time.Duration]int{-time.Second: 3, time.Second: batchSize} {
				results := make(errorCollector, batchSize)
				var calls []*cell.Call
				for range batchSize {
					call := f.newFollowerGet("a")
					call.ExpiryTime, call.Completer = time.Now().Add(timeout), results
					calls = append(calls, &call)
				}
				f.GetReplica(node).Submit(calls...)
				answerCount := 0
				for range batchSize {
					if failure := <-results; failure == nil {
						answerCount++
					} else {
						require.Equal(t, cellindexv1.Error_OVERLOADED, failure.Reason)
					}
				}
				require.Equal(t, expectedCount, answerCount)
			}
		}
	})
}

// interruptedReader runs beforeGet, and then fails.
type interruptedReader struct {
	kv.Reader
	beforeGet func()
}

func (r interruptedReader) Get([]byte) ([]byte, bool, error) {
	r.beforeGet()
	return nil, false, errors.New("interrupted")
}

func TestElectedReplicaAnswersNoReadWhileItLoadsItsState(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		f.requireSuccess(f.newPut(bucketKey, "a"))
		node := f.ListOthers(f.WaitForLeader())[0]
		var failure *cellindexv1.Error
		reader := interruptedReader{beforeGet: func() { failure = f.readOnFollower(node, "a") }}
		require.Error(t, f.GetReplica(node).BeginTerm(reader))
		require.Equal(t, cellindexv1.Error_NOT_LEADER, failure.GetReason())
		require.Nil(t, f.readOnFollower(node, "a"))
	})
}
