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
	// bucketCells holds the cell of each bucket of dataset at the start of the run.
	bucketCells []routing.CellID

	mutex  sync.Mutex
	result Result
}

func newRecorder(target Target, config *RunConfig) *recorder {
	dataset := config.Dataset
	r := &recorder{
		dataset:      dataset,
		watchedCells: config.WatchedCells,
		bucketCells:  make([]routing.CellID, len(dataset.Buckets)),
		result: Result{
			Workload:       dataset.Spec.Name,
			AccountCount:   dataset.AccountCount,
			Seeds:          []uint64{config.Seed},
			GeneratorCount: config.Share.Count,
			Timeline:       make([]Second, config.Duration/time.Second),
		},
	}
	for i, bucket := range dataset.Buckets {
		r.bucketCells[i] = target.Locate(bucket.Account, bucket.Name)
	}
	return r
}

func (r *recorder) recordCall(call workload.Call, scheduledAt time.Time, sendLag time.Duration, err error) {
	latency, cell := time.Since(scheduledAt), r.bucketCells[call.BucketIndex]
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Record(Completion{
		Cell:        cell,
		IsWatched:   slices.Contains(r.watchedCells, cell),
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
