package main

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// The nodes are idle once they use at most maxIdleCPUSeconds in idleInterval.
const idleInterval, maxIdleCPUSeconds = 500 * time.Millisecond, 0.1

type experiment struct {
	options
	nodes  []*devcluster.Process
	client *client.Client
	// putCount numbers the keys.
	putCount atomic.Int64
	// recordPut, if set, gets the times of each PUT.
	recordPut func(key string, startTime, replyTime time.Time)
}

// putObject writes a new key at a random position, with the usual metadata.
func (e *experiment) putObject(ctx context.Context) error {
	digest := md5.Sum(fmt.Append(nil, e.putCount.Add(1)))
	request := &cellindexv1.PutObjectRequest{
		Account: account, Bucket: bucket, Key: fmt.Sprintf("photos/2027/%x/%x.jpg", digest[:2], digest[2:]),
		Size: 1 << 20, Etag: fmt.Sprintf("%x", digest), Location: fmt.Appendf(nil, "volume-%x", digest[:8]),
		ContentType: "image/jpeg",
	}
	startTime := time.Now()
	_, err := e.client.PutObject(ctx, request)
	if e.recordPut != nil {
		e.recordPut(request.Key, startTime, time.Now())
	}
	return err
}

func (e *experiment) putAtRate(ctx context.Context) error {
	var calls errgroup.Group
	startTime := time.Now()
	for i := range e.lightCount {
		concurrent.SleepUntil(ctx, startTime.Add(time.Duration(i)*time.Second/time.Duration(e.rate)))
		calls.Go(func() error { return e.putObject(ctx) })
	}
	return calls.Wait()
}

// putAtPeak includes the flushes and compactions that follow the load.
func (e *experiment) putAtPeak(ctx context.Context) error {
	var writers errgroup.Group
	var startedCount atomic.Int64
	for range e.concurrency {
		writers.Go(func() (err error) {
			for err == nil && startedCount.Add(1) <= int64(e.peakCount) {
				err = e.putObject(ctx)
			}
			return err
		})
	}
	err := writers.Wait()
	for cpuSeconds := 1.0; err == nil && cpuSeconds > maxIdleCPUSeconds; {
		cpuSeconds, err = e.measureCPU(func() error {
			concurrent.Sleep(ctx, idleInterval)
			return ctx.Err()
		})
	}
	return err
}

// measureCPU returns the CPU time of all data nodes during run.
func (e *experiment) measureCPU(run func() error) (seconds float64, _ error) {
	before, beforeErr := devcluster.SumCPUSeconds(e.nodes)
	err := run()
	after, afterErr := devcluster.SumCPUSeconds(e.nodes)
	return after - before, errors.Join(beforeErr, err, afterErr)
}

func (e *experiment) measurePuts(ctx context.Context, costs *putCosts) error {
	peakSeconds, err := e.measureCPU(func() error { return e.putAtPeak(ctx) })
	if err != nil {
		return err
	}
	lightSeconds, err := e.measureCPU(func() error { return e.putAtRate(ctx) })
	costs.Peak = append(costs.Peak, roundToTenths(1e6*peakSeconds/float64(e.peakCount)))
	costs.Light = append(costs.Light, roundToTenths(1e6*lightSeconds/float64(e.lightCount)))
	return err
}

var errHasAllChanges = errors.New("the reader has every change of the load")

func (e *experiment) measureDelay(ctx context.Context, measured *result) error {
	request := &cellindexv1.ReadChangesRequest{Account: account, Bucket: bucket, StartAtEnd: true}
	first, err := e.client.ReadChanges(ctx, request)
	if err != nil {
		return err
	}
	request.Cursor = first.NextCursor
	var mutex sync.Mutex
	putTimes, readTimes := map[string][2]time.Time{}, map[string]time.Time{}
	e.recordPut = func(key string, startTime, replyTime time.Time) {
		mutex.Lock()
		defer mutex.Unlock()
		putTimes[key] = [2]time.Time{startTime, replyTime}
	}
	defer func() { e.recordPut = nil }()
	ctx, cancel := context.WithTimeout(ctx, time.Duration(e.lightCount/e.rate)*time.Second+client.DefaultCallTimeout)
	defer cancel()
	var writer errgroup.Group
	writer.Go(func() error { return e.putAtRate(ctx) })
	err = e.client.FollowChanges(ctx, request, func(page *cellindexv1.ReadChangesResponse) error {
		for _, change := range page.Changes {
			readTimes[change.Key] = time.Now()
		}
		if len(readTimes) == e.lightCount {
			return errHasAllChanges
		}
		return nil
	})
	if writeErr := writer.Wait(); writeErr != nil || !errors.Is(err, errHasAllChanges) {
		return errors.Join(writeErr, err)
	}
	for i, quantiles := range []*[]float64{&measured.CallToReaderP99Ms, &measured.ReplyToReaderP99Ms} {
		var delays []float64
		for key, times := range putTimes {
			delays = append(delays, 1000*readTimes[key].Sub(times[i]).Seconds())
		}
		*quantiles = append(*quantiles, roundToTenths(computeQuantile(delays, 0.99)))
	}
	return nil
}

// measureCatchUp reads the whole feed, which must have every PUT.
func (e *experiment) measureCatchUp(ctx context.Context, measured *result) error {
	startTime, count := time.Now(), 0
	cpuSeconds, err := e.measureCPU(func() error {
		for request := (&cellindexv1.ReadChangesRequest{Account: account, Bucket: bucket}); ; {
			page, err := e.client.ReadChanges(ctx, request)
			if count += len(page.GetChanges()); !page.GetHasMore() {
				return err
			}
			request.Cursor = page.NextCursor
		}
	})
	if expected := 1 + int(e.putCount.Load()); err == nil && count != expected {
		return fmt.Errorf("the feed has %d changes, expected %d", count, expected)
	}
	seconds := time.Since(startTime).Seconds()
	measured.ChangesPerSecond = append(measured.ChangesPerSecond, math.Round(float64(count)/seconds))
	measured.ChangesPerNodeCPUSecond = append(measured.ChangesPerNodeCPUSecond, math.Round(float64(count)/cpuSeconds))
	return err
}

// computeQuantile sorts values.
func computeQuantile(values []float64, fraction float64) float64 {
	slices.Sort(values)
	return values[int(fraction*float64(len(values)))]
}

func roundToTenths(value float64) float64 { return math.Round(value*10) / 10 }
