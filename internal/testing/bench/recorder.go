package bench

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// impairedLatency is the latency above which a call or probe impairs its accounts.
const impairedLatency = 100 * time.Millisecond

// recorder builds a Result from concurrent completions. It ignores calls that
// were scheduled outside the timeline, such as those of the warm-up.
type recorder struct {
	dataset      *workload.Dataset
	watchedCells []routing.CellID
	bucketCells  []routing.CellID
	cellAccounts map[routing.CellID]map[int]struct{}

	mutex  sync.Mutex
	result Result
	// outageStarts holds, per cell, the send time of the first write probe since
	// the last acknowledgement.
	outageStarts map[routing.CellID]time.Time
}

func newRecorder(target Target, config *RunConfig) *recorder {
	dataset := config.Dataset
	r := &recorder{
		dataset:      dataset,
		watchedCells: config.WatchedCells,
		cellAccounts: map[routing.CellID]map[int]struct{}{},
		outageStarts: map[routing.CellID]time.Time{},
		result: Result{
			Workload:     dataset.Spec.Name,
			AccountCount: dataset.AccountCount,
			Seeds:        []uint64{config.Seed},
			Timeline:     make([]Second, config.Duration/time.Second),
		},
	}
	for _, bucket := range dataset.Buckets {
		cell := target.Locate(bucket.Account, bucket.Name)
		r.bucketCells = append(r.bucketCells, cell)
		if r.cellAccounts[cell] == nil {
			r.cellAccounts[cell] = map[int]struct{}{}
		}
		r.cellAccounts[cell][bucket.AccountIndex] = struct{}{}
	}
	return r
}

func (r *recorder) findSecond(scheduledAt time.Time) *Second {
	offset := scheduledAt.Sub(r.result.StartTime)
	if index := int(offset / time.Second); offset >= 0 && index < len(r.result.Timeline) {
		return &r.result.Timeline[index]
	}
	return nil
}

func (r *recorder) recordCall(call workload.Call, scheduledAt time.Time, sendLag time.Duration, err error) {
	latency, second, cell := time.Since(scheduledAt), r.findSecond(scheduledAt), r.bucketCells[call.BucketIndex]
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if errors.Is(err, workload.ErrWrongAnswer) {
		r.result.addErrors(1, err.Error())
	} else if err != nil && second != nil && len(r.result.ErrorSamples) < maxErrorSampleCount {
		r.result.addErrors(0, err.Error())
	}
	if second == nil {
		return
	}
	if errors.Is(err, errUnsent) {
		r.result.SendLag.FailureCount++
	} else {
		r.result.SendLag.record(sendLag, nil)
	}
	r.result.ensureCell(cell)[call.Operation].record(latency, err)
	if slices.Contains(r.watchedCells, cell) {
		second.Watched.record(latency, err)
	} else {
		second.Other.record(latency, err)
	}
	if err != nil || latency > impairedLatency {
		second.markImpaired(r.dataset.Buckets[call.BucketIndex].AccountIndex)
	}
}

func (r *recorder) recordProbe(cell routing.CellID, sentAt time.Time, err error) {
	second := r.findSecond(sentAt)
	if second == nil || (err == nil && time.Since(sentAt) <= impairedLatency) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for accountIndex := range r.cellAccounts[cell] {
		second.markImpaired(accountIndex)
	}
}

func (r *recorder) beginOutage(cell routing.CellID, sentAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, found := r.outageStarts[cell]; !found && r.findSecond(sentAt) != nil {
		r.outageStarts[cell] = sentAt
	}
}

func (r *recorder) endOutage(cell routing.CellID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if start, found := r.outageStarts[cell]; found {
		delete(r.outageStarts, cell)
		r.result.LongestOutage.keepLonger(Outage{cell, time.Since(start).Seconds(), time.Now()})
	}
}
