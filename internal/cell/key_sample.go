package cell

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// A sample has two periods, so that it shows whether the load stays on both sides of a boundary.
	keySamplePeriod   = 250 * time.Millisecond
	maxPeriodKeyCount = 1024
	minPeriodKeyCount = 16
	// minSideFraction is the part of the later period's calls that each side of a boundary must have.
	minSideFraction = 0.2
)

// keySample collects the object keys of the calls on one partition.
type keySample struct {
	partition routing.Span

	mutex sync.Mutex
	keys  []string
}

func (s *keySample) addCall(call *Call) {
	if !s.partition.TouchesBucket(call.Key) {
		return
	}
	position := call.getPosition()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.keys) < maxPeriodKeyCount && s.partition.Contains(position) {
		s.keys = append(s.keys, strings.Clone(position.ObjectKey))
	}
}

func (s *keySample) takeKeys() (keys []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys, s.keys = s.keys, nil
	return keys
}

// FindLoadBoundary samples the calls on partition, and returns a boundary that divides them, or "".
func (l *Leader) FindLoadBoundary(ctx context.Context, partition routing.Span) (string, error) {
	sample := &keySample{partition: partition}
	l.load.keySample.Store(sample)
	defer l.load.keySample.CompareAndSwap(sample, nil)
	var periods [2][]string
	for i := range periods {
		if !concurrent.Sleep(ctx, keySamplePeriod) {
			return "", ctx.Err()
		}
		periods[i] = sample.takeKeys()
	}
	return chooseLoadBoundary(periods[0], periods[1]), nil
}

// chooseLoadBoundary returns the boundary that divides earlierKeys most evenly, if it also divides laterKeys.
// It therefore finds none for one hot key, or for keys that ascend or descend.
func chooseLoadBoundary(earlierKeys, laterKeys []string) (boundary string) {
	if min(len(earlierKeys), len(laterKeys)) < minPeriodKeyCount {
		return ""
	}
	slices.Sort(earlierKeys)
	smallerSideCount := 0
	for i := 1; i < len(earlierKeys); i++ {
		if count := min(i, len(earlierKeys)-i); count > smallerSideCount && earlierKeys[i-1] != earlierKeys[i] {
			boundary, smallerSideCount = routing.ShortenBoundary(earlierKeys[i-1], earlierKeys[i]), count
		}
	}
	slices.Sort(laterKeys)
	lowerCount, _ := slices.BinarySearch(laterKeys, boundary)
	isBalanced := float64(min(lowerCount, len(laterKeys)-lowerCount)) >= minSideFraction*float64(len(laterKeys))
	if !isBalanced || routing.CheckBoundary(boundary) != nil {
		return ""
	}
	return boundary
}
