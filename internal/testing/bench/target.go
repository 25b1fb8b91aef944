// Package bench loads a data set into a Target, drives a workload against it
// and reports latencies, errors and wrong answers. Results of generators on
// different machines merge without loss.
package bench

import (
	"fmt"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Callback receives the outcome of a call.
type Callback = func(*cellindexv1.Response, error)

// Target is the system under test. It must be safe for concurrent use.
type Target interface {
	// Submit starts a call without waiting for it. It calls done once, on any
	// goroutine, at about deadline at the latest.
	Submit(request *cellindexv1.Request, deadline time.Time, done Callback)
	// Locate returns the cell that owns a bucket, or its first partition.
	Locate(account, bucket string) routing.CellID
}

// MappedTarget is a Target whose buckets can be split and moved.
type MappedTarget interface {
	Target
	// Map returns the newest known routing map, without I/O.
	Map() *cellindexv1.RoutingMap
}

// awaitCall makes a call and waits for its outcome.
func awaitCall(target Target, request *cellindexv1.Request, timeout time.Duration) (*cellindexv1.Response, error) {
	var response *cellindexv1.Response
	completed := make(chan error, 1)
	target.Submit(request, time.Now().Add(timeout), func(received *cellindexv1.Response, err error) {
		response = received
		completed <- err
	})
	err := <-completed
	return response, err
}

// Share selects one of Count generators that divide a job. The zero Share is the whole job.
type Share struct {
	Index, Count int
}

// Validate returns an error unless Index is below Count.
func (s Share) Validate() error {
	if s.Index < 0 || s.Index >= s.Count {
		return fmt.Errorf("generator index is %d and generator count is %d, expected 0 <= index < count",
			s.Index, s.Count)
	}
	return nil
}

// CountItems returns how many of totalCount items belong to the share.
func (s Share) CountItems(totalCount int) int {
	count := max(s.Count, 1)
	return (totalCount + count - 1 - s.Index) / count
}

// Contains reports whether the item at itemIndex belongs to the share.
func (s Share) Contains(itemIndex int) bool { return itemIndex%max(s.Count, 1) == s.Index }

// callLimiter bounds the number of calls in flight.
type callLimiter chan struct{}

func (l callLimiter) acquire() { l <- struct{}{} }
func (l callLimiter) release() { <-l }

// waitUntilIdle returns once every acquired slot has been released.
func (l callLimiter) waitUntilIdle() {
	for range cap(l) {
		l.acquire()
	}
	for range cap(l) {
		l.release()
	}
}
