package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// BenchmarkSplit divides a million objects, and the garbage of 250,000 overwrites in entries of 16, at their median.
func BenchmarkSplit(b *testing.B) {
	const objectCount, garbageCount, batchSize = 1_000_000, 250_000, 16
	for range b.N {
		f := newPebbleFixture(b)
		for i := 0; i < objectCount+garbageCount; i += batchSize {
			var puts []*pb.Request
			for j := i; j < i+batchSize; j++ {
				key := formatBenchmarkKey(j * 7919 % objectCount)
				puts = append(puts, addressRequest(newPut(key, computeETag(fmt.Sprint(j)))))
			}
			require.NoError(b, f.executeBatch(puts...))
		}
		require.NoError(b, f.pebble.Flush())
		f.timeSplit(b)
	}
}

func (f pebbleFixture) timeSplit(b *testing.B) {
	read := func(unit string, run func(kv.Reader) error) {
		view, startTime := f.pebble.NewView(), time.Now()
		defer view.Close()
		require.NoError(b, run(view))
		b.ReportMetric(time.Since(startTime).Seconds()*1000, unit)
	}
	var boundary string
	read("median-ms", func(view kv.Reader) (err error) {
		boundary, err = FindSplitKey(view, f.pebble.EstimateSize, routing.SingleKeySpan(f.scope.Key))
		return err
	})
	var split *Split
	f.applyEntry(func(transaction kv.Transaction) {
		var err error
		split, err = f.evaluator.BeginSplit(transaction, f.scope, boundary)
		require.NoError(b, err)
	})
	read("count-ms", func(view kv.Reader) error { return split.CountRecords(view, f.pebble.EstimateSize, neverPause) })
	b.ReportMetric(float64(split.upperBase.current.count), "upper-objects")

	startTime, effectsSize := time.Now(), 0
	for step := (&TransferStep{}); !step.IsLast; {
		read("plan-ms", func(view kv.Reader) (err error) {
			step, err = PlanGarbageTransfer(view, f.scope.Key.Start(), split, TransferLimits)
			return err
		})
		effectsSize += f.applyEntry(func(transaction kv.Transaction) {
			require.NoError(b, f.evaluator.ApplyGarbageTransfer(transaction, step))
		})
	}
	b.ReportMetric(time.Since(startTime).Seconds()*1000, "transfer-ms")
	b.ReportMetric(float64(effectsSize)/1e6, "transfer-MB")
	startTime = time.Now()
	f.applyEntry(func(transaction kv.Transaction) {
		require.NoError(b, f.evaluator.FinishSplit(transaction, f.scope, split))
	})
	b.ReportMetric(time.Since(startTime).Seconds()*1000, "entry-ms")
}
