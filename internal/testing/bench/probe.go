package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

const (
	// probeInterval is the time between two probes of one cell.
	probeInterval = 200 * time.Millisecond
	probeName     = "probe"
)

// probe names an account whose probe bucket is in cell. Probes reveal that a
// cell is impaired even for accounts that make no call at that time.
type probe struct {
	cell    routing.CellID
	account string
}

// createProbes creates a bucket in every cell that holds a part of the data set.
func createProbes(ctx context.Context, target Target, recorder *recorder) (probes []probe, err error) {
	isCovered := map[routing.CellID]bool{}
	err = runCalls(ctx, target, func(yield func(workload.Call) bool) {
		// The search is bounded because a cell may own only moved buckets.
		for i := range 100 * len(recorder.cellAccounts) {
			bucket := &workload.Bucket{Account: fmt.Sprintf("%s-%d", probeName, i), Name: probeName}
			cell := target.Locate(bucket.Account, bucket.Name)
			if isCovered[cell] || recorder.cellAccounts[cell] == nil {
				continue
			}
			isCovered[cell] = true
			probes = append(probes, probe{cell, bucket.Account})
			if !yield(workload.Call{Request: newCreateBucketRequest(bucket), Check: checkSetupCall}) {
				return
			}
		}
	})
	return probes, err
}

// runProbes sends a read and a write to each cell in turn until ctx ends.
func runProbes(ctx context.Context, target Target, recorder *recorder, probes []probe, timeout time.Duration) {
	if len(probes) == 0 {
		return
	}
	var pending sync.WaitGroup
	next := time.Now()
	for i := 0; sleepUntil(ctx, next); i++ {
		next = next.Add(probeInterval / time.Duration(len(probes)))
		current, sentAt := probes[i%len(probes)], time.Now()
		recorder.beginOutage(current.cell, sentAt)
		for _, request := range []*cellindexv1.Request{
			(&cellindexv1.GetBucketRequest{Account: current.account, Bucket: probeName}).Envelope(),
			(&cellindexv1.PutObjectRequest{Account: current.account, Bucket: probeName, Key: probeName, Etag: probeName}).Envelope(),
		} {
			pending.Add(1)
			target.Submit(request, sentAt.Add(timeout), func(_ *cellindexv1.Response, err error) {
				recorder.recordProbe(current.cell, sentAt, err)
				if err == nil && request.IsMutation() {
					recorder.endOutage(current.cell)
				}
				pending.Done()
			})
		}
	}
	pending.Wait()
	for _, current := range probes {
		recorder.endOutage(current.cell)
	}
}

// sleepUntil reports whether ctx is still live at instant.
func sleepUntil(ctx context.Context, instant time.Time) bool {
	return concurrent.Sleep(ctx, time.Until(instant))
}
