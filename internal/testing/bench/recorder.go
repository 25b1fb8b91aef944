package bench

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// recorder builds a Result from concurrent completions.
type recorder struct {
	dataset      *workload.Dataset
	watchedCells []routing.CellID
	// watchedBucketIndex is -1 if no bucket of dataset is watched.
	watchedBucketIndex int
	attributor         *attributor

	mutex  sync.Mutex
	result Result
}

func newRecorder(target Target, config *RunConfig) *recorder {
	dataset := config.Dataset
	isWatched := func(bucket workload.Bucket) bool { return bucket.Account+"/"+bucket.Name == config.WatchedBucket }
	return &recorder{
		dataset:            dataset,
		watchedCells:       config.WatchedCells,
		watchedBucketIndex: slices.IndexFunc(dataset.Buckets, isWatched),
		attributor:         newAttributor(target, config),
		result: Result{
			Workload:       dataset.Spec.Name,
			AccountCount:   dataset.AccountCount,
			Seeds:          []uint64{config.Seed},
			GeneratorCount: config.Share.Count,
			Timeline:       make([]Second, config.Duration/time.Second),
		},
	}
}

func (r *recorder) recordCall(call workload.Call, scheduledAt time.Time, sendLag time.Duration, err error) {
	latency, cell := time.Since(scheduledAt), r.attributor.findCell(call)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Record(Completion{
		Cell:        cell,
		IsWatched:   slices.Contains(r.watchedCells, cell) || call.BucketIndex == r.watchedBucketIndex,
		Operation:   call.Operation,
		ScheduledAt: scheduledAt,
		SendLag:     sendLag,
		Latency:     latency,
		Err:         err,
	})
	if err == nil && latency <= impairedLatency {
		return
	}
	if second := r.result.findSecond(scheduledAt); second != nil {
		second.ImpairedAccounts.add(r.dataset.Buckets[call.BucketIndex].AccountIndex)
	}
	if errors.Is(err, workload.ErrWrongAnswer) {
		r.result.addErrors(1, err.Error())
	} else if err != nil && len(r.result.ErrorSamples) < maxErrorSampleCount {
		r.result.addErrors(0, err.Error())
	}
}

// recordImpairedCell marks cell in the second of probedAt, and in any further second before that of nextProbeAt.
func (r *recorder) recordImpairedCell(cell routing.CellID, probedAt, nextProbeAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	getIndex := func(instant time.Time) int { return int(math.Floor(instant.Sub(r.result.StartTime).Seconds())) }
	firstIndex := getIndex(probedAt)
	endIndex := min(max(getIndex(nextProbeAt), firstIndex+1), len(r.result.Timeline))
	for index := max(firstIndex, 0); index < endIndex; index++ {
		r.result.Timeline[index].merge(Second{ImpairedCells: map[routing.CellID]bool{cell: true}})
	}
}
