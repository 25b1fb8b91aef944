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

type experiment struct {
	options
	nodes  []*devcluster.Process
	client *client.Client
	// putCount numbers the keys, and feedPutCount is the part of it in feedBucket.
	putCount, feedPutCount atomic.Int64
	// recordPut, if set, gets the times of each PUT.
	recordPut func(key string, startTime, replyTime time.Time)
}

// putObject writes a new key at a random position, with the usual metadata.
func (e *experiment) putObject(ctx context.Context, bucket string) error {
	digest := md5.Sum(fmt.Append(nil, e.putCount.Add(1)))
	request := &cellindexv1.PutObjectRequest{
		Account: account, Bucket: bucket, Key: fmt.Sprintf("photos/2027/%x/%x.jpg", digest[:2], digest[2:]),
		Size: 1 << 20, Etag: fmt.Sprintf("%x", digest), Location: fmt.Appendf(nil, "volume-%x", digest[:8]),
		ContentType: "image/jpeg",
	}
	if bucket == feedBucket {
		e.feedPutCount.Add(1)
	}
	startTime := time.Now()
	_, err := e.client.PutObject(ctx, request)
	if e.recordPut != nil {
		e.recordPut(request.Key, startTime, time.Now())
	}
	return err
}

func (e *experiment) putAtRate(ctx context.Context, bucket string) (count int, _ error) {
	var calls errgroup.Group
	for startTime := time.Now(); count < e.rate*int(e.duration/time.Second); count++ {
		concurrent.SleepUntil(ctx, startTime.Add(time.Duration(count)*time.Second/time.Duration(e.rate)))
		calls.Go(func() error { return e.putObject(ctx, bucket) })
	}
	return count, calls.Wait()
}

func (e *experiment) putAtPeak(ctx context.Context, bucket string) (count int, _ error) {
	var writers errgroup.Group
	previousCount, endTime := e.putCount.Load(), time.Now().Add(e.duration)
	for range e.concurrency {
		writers.Go(func() (err error) {
			for err == nil && time.Now().Before(endTime) {
				err = e.putObject(ctx, bucket)
			}
			return err
		})
	}
	err := writers.Wait()
	return int(e.putCount.Load() - previousCount), err
}

// measureCPU returns the result of run, and the CPU time of all data nodes meanwhile.
func (e *experiment) measureCPU(run func() (int, error)) (count int, cpuSeconds float64, _ error) {
	before, beforeErr := devcluster.SumCPUSeconds(e.nodes)
	count, err := run()
	after, afterErr := devcluster.SumCPUSeconds(e.nodes)
	return count, after - before, errors.Join(beforeErr, err, afterErr)
}

var errHasAllChanges = errors.New("the reader has every change of the load")

func (e *experiment) measureDelay(ctx context.Context, measured *result) error {
	request := &cellindexv1.ReadChangesRequest{Account: account, Bucket: feedBucket, StartAtEnd: true}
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
	ctx, cancel := context.WithTimeout(ctx, e.duration+client.DefaultCallTimeout)
	defer cancel()
	var writer errgroup.Group
	writer.Go(func() error {
		_, err := e.putAtRate(ctx, feedBucket)
		return err
	})
	err = e.client.FollowChanges(ctx, request, func(page *cellindexv1.ReadChangesResponse) error {
		for _, change := range page.Changes {
			readTimes[change.Key] = time.Now()
		}
		if len(readTimes) == e.rate*int(e.duration/time.Second) {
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
		*quantiles = append(*quantiles, roundToHundredths(computeQuantile(delays, 0.99)))
	}
	return nil
}

// measureCatchUp reads the whole feed, which must have every PUT.
func (e *experiment) measureCatchUp(ctx context.Context, measured *result) error {
	startTime := time.Now()
	count, cpuSeconds, err := e.measureCPU(func() (count int, _ error) {
		for request := (&cellindexv1.ReadChangesRequest{Account: account, Bucket: feedBucket}); ; {
			page, err := e.client.ReadChanges(ctx, request)
			if count += len(page.GetChanges()); !page.GetHasMore() {
				return count, err
			}
			request.Cursor = page.NextCursor
		}
	})
	if expected := 1 + int(e.feedPutCount.Load()); err == nil && count != expected {
		return fmt.Errorf("the feed has %d changes, expected %d", count, expected)
	}
	measured.ChangesPerSecond = append(measured.ChangesPerSecond, math.Round(float64(count)/time.Since(startTime).Seconds()))
	measured.ChangesPerNodeCPUSecond = append(measured.ChangesPerNodeCPUSecond, math.Round(float64(count)/cpuSeconds))
	return err
}

// computeQuantile sorts values.
func computeQuantile(values []float64, fraction float64) float64 {
	slices.Sort(values)
	return values[int(fraction*float64(len(values)))]
}

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }
