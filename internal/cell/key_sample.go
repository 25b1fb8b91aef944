package cell

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	// A sample has two periods, so that it shows whether the load stays on both sides of a boundary.
	keySamplePeriod   = 250 * time.Millisecond
	maxPeriodKeyCount = 1024
	minPeriodKeyCount = 16
	// minShareFraction is the part of its planned share that each cell must have of the later period's calls.
	minShareFraction = 0.4
	// minSavedSize is what a choice of parts must save to justify a further boundary and its count.
	minSavedSize = 8 << 20
	// A tail has at most 1/tailSizeDivisor of the data of its partition.
	tailSizeDivisor = 16
)

// keySample collects the object keys of the calls on one partition.
type keySample struct {
	partition  routing.Span
	omitsReads bool

	mutex sync.Mutex
	keys  []string
}

func (s *keySample) addCall(call *Call) {
	if !s.partition.TouchesBucket(call.Key) || (s.omitsReads && !call.Request.IsMutation()) {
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

func (l *Leader) sampleLoad(ctx context.Context, sample *keySample) (loadSample, error) {
	l.load.keySample.Store(sample)
	defer l.load.keySample.CompareAndSwap(sample, nil)
	var periods [2][]string
	for i := range periods {
		if !concurrent.Sleep(ctx, keySamplePeriod) {
			return loadSample{}, ctx.Err()
		}
		periods[i] = sample.takeKeys()
		slices.Sort(periods[i])
	}
	return loadSample{sample.partition, periods[0], periods[1]}, nil
}

func (l *Leader) newSizeEstimator(ctx context.Context) spanSizeEstimator {
	return func(span routing.Span) (size uint64, err error) {
		err = l.Partitions.readView(ctx, scheduling.MoveWork, func(*storage.View) (err error) {
			size, err = l.Contents.estimateSize(span)
			return err
		})
		return size, err
	}
}

type spanSizeEstimator func(routing.Span) (diskBytes uint64, _ error)

// DivideLoad samples the calls on partition, and returns the parts whose moves would divide them between at most
// cellCount cells. It returns none for one hot key, or for keys that ascend or descend.
func (l *Leader) DivideLoad(ctx context.Context, partition routing.Span, cellCount int) ([]routing.Span, error) {
	sample, err := l.sampleLoad(ctx, &keySample{partition: partition})
	if err != nil {
		return nil, err
	}
	return sample.chooseParts(cellCount, l.newSizeEstimator(ctx))
}

// FindTail samples the writes to partition. If they ascend at the end of its data, it returns a boundary there.
func (l *Leader) FindTail(ctx context.Context, partition routing.Span) (boundary string, _ error) {
	sample, err := l.sampleLoad(ctx, &keySample{partition: partition, omitsReads: true})
	if err != nil {
		return "", err
	}
	return sample.chooseTail(l.newSizeEstimator(ctx))
}

// loadSample has the sorted keys of two periods. The earlier ones choose the boundaries, and the later ones test them.
type loadSample struct {
	partition              routing.Span
	earlierKeys, laterKeys []string
}

// chooseTail returns "" unless three quarters of the later keys follow three quarters of the earlier ones.
func (s loadSample) chooseTail(estimateSize spanSizeEstimator) (boundary string, _ error) {
	if min(len(s.earlierKeys), len(s.laterKeys)) < minPeriodKeyCount {
		return "", nil
	}
	earlier, later := s.earlierKeys[len(s.earlierKeys)*3/4], s.laterKeys[len(s.laterKeys)/4]
	if later <= earlier {
		return "", nil
	}
	tail := s.partition
	tail.StartKey = routing.ShortenBoundary(earlier, later)
	totalSize, totalErr := estimateSize(s.partition)
	tailSize, tailErr := estimateSize(tail)
	if tailSize > totalSize/tailSizeDivisor || routing.CheckBoundary(tail.StartKey) != nil {
		tail.StartKey = ""
	}
	return tail.StartKey, cmp.Or(totalErr, tailErr)
}

// chooseParts returns as many parts as divide the calls, and prefers those with the least data.
func (s loadSample) chooseParts(
	cellCount int, estimateSize spanSizeEstimator,
) (best []routing.Span, _ error) {
	if min(len(s.earlierKeys), len(s.laterKeys)) < minPeriodKeyCount {
		return nil, nil
	}
	for ; best == nil && cellCount > 1; cellCount-- {
		var bestCost uint64
		// The source keeps the calls of the lowest keys, those of the highest, or half as many of each.
		for _, keptBelow := range [...]float64{1, 0, 0.5} {
			parts := s.cutParts(cellCount, keptBelow)
			if parts == nil {
				continue
			}
			cost, err := estimateSize(routing.NewSpan(parts[0].Start(), parts[len(parts)-1].End()))
			if err != nil {
				return nil, err
			}
			if keptBelow == 0.5 {
				cost = 2*cost + minSavedSize
			}
			if best == nil || cost < bestCost {
				best, bestCost = parts, cost
			}
		}
	}
	return best, nil
}

// cutParts returns cellCount-1 parts with one share of the calls each, above keptBelow of a share.
// It returns nil unless each of them, and the rest, also has calls in the later period.
func (s loadSample) cutParts(cellCount int, keptBelow float64) (parts []routing.Span) {
	minCallCount := minShareFraction * float64(len(s.laterKeys)) / float64(cellCount)
	keptCallCount := len(s.laterKeys)
	for i := range cellCount - 1 {
		part := s.partition
		part.StartKey = s.findQuantile((keptBelow + float64(i)) / float64(cellCount))
		part.EndKey = s.findQuantile((keptBelow + float64(i+1)) / float64(cellCount))
		first, _ := slices.BinarySearch(s.laterKeys, part.StartKey)
		end, _ := slices.BinarySearch(s.laterKeys, part.EndKey)
		if part.EndKey == "" {
			end = len(s.laterKeys)
		}
		if float64(end-first) < minCallCount ||
			cmp.Or(routing.CheckBoundary(part.StartKey), routing.CheckBoundary(part.EndKey)) != nil {
			return nil
		}
		parts, keptCallCount = append(parts, part), keptCallCount-(end-first)
	}
	if float64(keptCallCount) < minCallCount {
		return nil
	}
	return parts
}

// findQuantile returns the boundary below which the earlier calls are closest to fraction of all.
// That can be a bound of the partition.
func (s loadSample) findQuantile(fraction float64) string {
	keys := s.earlierKeys
	target := int(fraction * float64(len(keys)))
	index, end := target, target
	for index > 0 && index < len(keys) && keys[index-1] == keys[index] {
		index--
	}
	for end > 0 && end < len(keys) && keys[end-1] == keys[end] {
		end++
	}
	if end-target < target-index {
		index = end
	}
	switch index {
	case 0:
		return s.partition.StartKey
	case len(keys):
		return s.partition.EndKey
	default:
		return routing.ShortenBoundary(keys[index-1], keys[index])
	}
}
