package cell

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	defaultChangeRetention = 24 * time.Hour
	defaultMaxChangeBytes  = 1 << 30
	// A pass starts after this fraction of the retention. It leaves this fraction of the size limit free.
	trimDivisor = 16
	// maxTrimsPerEntry bounds the lookups of one command.
	maxTrimsPerEntry = 64
	// Trims are not paced while the changes exceed their size limit by urgentExcess of it.
	urgentExcess = 0.5
)

// GetChangeFeedSettings returns those of settings, which may be nil, with a default for each absent field.
func GetChangeFeedSettings(settings *cellindexv1.RetentionSettings) *cellindexv1.ChangeFeedSettings {
	stored := settings.GetChangeFeed()
	return &cellindexv1.ChangeFeedSettings{
		EnabledByDefault: new(stored.GetEnabledByDefault()),
		Retention:        cmp.Or(stored.GetRetention(), durationpb.New(defaultChangeRetention)),
		MaxCellBytes:     new(cmp.Or(stored.GetMaxCellBytes(), defaultMaxChangeBytes)),
	}
}

// changeTrimmer keeps the changes of a cell within their retention and their size limit. No reader delays it.
type changeTrimmer struct {
	retention  *Retention
	partitions *Partitions
	// estimatedSize is that of all changes at the last count, plus what has been added since.
	estimatedSize atomic.Int64
	// checkRequests has the capacity 1.
	checkRequests chan struct{}
}

// recordCount takes the size of all changes from a scan. It does not block.
func (t *changeTrimmer) recordCount(size int64) {
	if t.estimatedSize.Store(size); size > 0 {
		t.requestCheck()
	}
}

// recordAddition does not block.
func (t *changeTrimmer) recordAddition(size int64) {
	const checkInterval = 1 << 20
	if total := t.estimatedSize.Add(size); total/checkInterval != (total-size)/checkInterval {
		t.requestCheck()
	}
}

func (t *changeTrimmer) requestCheck() {
	select {
	case t.checkRequests <- struct{}{}:
	default:
	}
}

// run returns when ctx ends. A pass that fails is repeated after the next count.
func (t *changeTrimmer) run(ctx context.Context) {
	var passTime time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.checkRequests:
		}
		settings := GetChangeFeedSettings(t.retention.Settings())
		retention, maxSize := settings.Retention.AsDuration(), settings.GetMaxCellBytes()
		isDue := t.estimatedSize.Load() > maxSize || time.Since(passTime) >= retention/trimDivisor
		if isDue && t.trimPartitions(ctx, retention, maxSize) == nil {
			passTime = time.Now()
		}
	}
}

// changeStream is the feed of one partition.
type changeStream struct {
	start routing.Position
	size  int64
}

func (t *changeTrimmer) trimPartitions(ctx context.Context, retention time.Duration, maxSize int64) error {
	var streams []changeStream
	err := t.readView(ctx, computeTrimUrgency(t.estimatedSize.Load()-maxSize, maxSize), func(view *storage.View) error {
		state, err := t.partitions.cell.readCachedOwnership(view)
		if err != nil {
			return err
		}
		for _, record := range state.ListOwned() {
			err = cmp.Or(err, index.ScanBuckets(view, record.Span, func(bucket index.BucketSummary) {
				if bucket.ChangeBytes > 0 {
					streams = append(streams, changeStream{bucket.Partition.Start(), bucket.ChangeBytes})
				}
			}))
		}
		return err
	})
	maxStreamSize, remainingSize := divideSizeLimit(streams, maxSize)
	t.estimatedSize.Store(remainingSize)
	for excessSize := sumExcessSizes(streams, maxStreamSize); err == nil && len(streams) > 0; {
		count := min(len(streams), maxTrimsPerEntry)
		var unfinished []changeStream
		urgency := computeTrimUrgency(excessSize, maxSize)
		unfinished, err = t.trimStreams(ctx, streams[:count], retention, maxStreamSize, urgency)
		excessSize += sumExcessSizes(unfinished, maxStreamSize) - sumExcessSizes(streams[:count], maxStreamSize)
		streams = append(streams[count:], unfinished...)
	}
	return err
}

// computeTrimUrgency raises the share of the trims with the excess, because the writes set the rate that they need.
func computeTrimUrgency(excessSize, maxSize int64) float64 {
	return max(float64(excessSize), 0) / (urgentExcess * float64(maxSize))
}

func sumExcessSizes(streams []changeStream, maxStreamSize int64) (excessSize int64) {
	for _, stream := range streams {
		excessSize += max(stream.size-maxStreamSize, 0)
	}
	return excessSize
}

func (t *changeTrimmer) readView(ctx context.Context, urgency float64, read func(*storage.View) error) error {
	return t.partitions.readView(ctx, scheduling.MoveWork, func(view *storage.View) error {
		view.SetUrgency(scheduling.MoveWork, urgency)
		return read(view)
	})
}

// divideSizeLimit takes from the largest streams first, so that a busy bucket does not shorten the feed of a quiet
// one. It returns the limit for each stream, and the total that then remains. It sorts streams.
func divideSizeLimit(streams []changeStream, maxSize int64) (maxStreamSize, remainingSize int64) {
	for _, stream := range streams {
		remainingSize += stream.size
	}
	if remainingSize <= maxSize {
		return maxSize, remainingSize
	}
	slices.SortFunc(streams, func(a, b changeStream) int { return cmp.Compare(a.size, b.size) })
	remainingSize = maxSize - maxSize/trimDivisor
	available := remainingSize
	for i, stream := range streams {
		if maxStreamSize = available / int64(len(streams)-i); stream.size > maxStreamSize {
			break
		}
		available -= stream.size
	}
	return maxStreamSize, remainingSize
}

// trimStreams commits one trim for each of streams, and returns those that need another.
func (t *changeTrimmer) trimStreams(
	ctx context.Context, streams []changeStream, retention time.Duration, maxStreamSize int64, urgency float64,
) (unfinished []changeStream, err error) {
	p := t.partitions
	var trims []*index.ChangeTrim
	err = t.readView(ctx, urgency, func(view *storage.View) error {
		state, err := p.cell.readCachedOwnership(view)
		for i := 0; err == nil && i < len(streams); i++ {
			start := streams[i].start
			if state.FindOwned(start) == nil || isPartitionFenced(state, start) {
				continue
			}
			scope, scopeErr := readChangeScope(view, start.Key, state.FindOwned(start))
			trim, planErr := index.PlanChangeTrim(view, scope, retention, maxStreamSize)
			if err = cmp.Or(scopeErr, planErr); trim != nil {
				if trims = append(trims, trim); trim.HasMore {
					unfinished = append(unfinished, changeStream{start, trim.RemainingSize})
				}
			}
		}
		return err
	})
	if err != nil || len(trims) == 0 {
		return nil, err
	}
	return unfinished, p.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		for _, trim := range trims {
			scope, refusal := p.findScope(e, e.state, trim.GetPartition().Start())
			if refusal != nil || scope.Span != trim.GetPartition() {
				continue
			}
			if err := e.evaluator.ApplyChangeTrim(transaction, trim); err != nil {
				return err
			}
		}
		return nil
	}).Wait(ctx)
}
