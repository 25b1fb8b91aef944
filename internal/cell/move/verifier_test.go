package move

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/index"
)

// The extra key follows the digest of its range, and the source's journal does not name it.
func TestDigestOfTheWholeSpanFindsAWriteThatTheJournalLacks(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		extraKey := slices.Concat(index.SpanRanges(bucketSpan)[0].Start, []byte("extra"))
		r.inspectBatch.Store(new(func(batch *peerpb.TransferBatch) {
			if string(batch.From.Cursor) > string(extraKey) {
				(*kv.Batch)(&batch.Changes).Set(extraKey, nil)
			}
		}))
		w := r.startWriter(bucketKey)
		require.Contains(t, r.requireOutcome(bucketMove, peerpb.TransferStatus_CANCELED), "the digest of keys [, ff)")
		w.finish(1)
	})
}

func TestJournalIsTrimmedWhileRetryResultsAreCopied(t *testing.T) {
	const journalKeyspace = 0x05
	runInRegion(t, func(t *testing.T, r *region) {
		readOldestJournalKey := func() (oldest string) {
			view := r.cells[1].WaitForLeader().Store().NewView()
			defer view.Close()
			require.NoError(t, kv.Scan(view, kv.PrefixRange([]byte{journalKeyspace}), func(key, _ []byte) error {
				oldest = string(key)
				return kv.ErrStopScan
			}))
			return oldest
		}
		// At this rate, the retry results of 10 s outlast the test.
		w, move := r.startWriter(bucketKey), bucketMove
		time.Sleep(10 * time.Second)
		move.BytesPerSecond = 500
		r.reconcileMove(move, "")
		time.Sleep(time.Second)
		firstKey := readOldestJournalKey()
		require.NotEmpty(t, firstKey)

		time.Sleep(2 * checkpointInterval)
		status := r.reconcileMove(move, "")
		require.Equal(t, peerpb.TransferStatus_RUNNING, status.State)
		require.Zero(t, status.CopiedKeyCount)
		require.Greater(t, readOldestJournalKey(), firstKey)
		w.finish(1)
	})
}
