//go:build long

package move

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestMoveSurvivesCrashesWithinATable(t *testing.T) {
	for name, listCrashed := range map[string]func(*region) []*replicatest.Node{
		"source":      func(r *region) []*replicatest.Node { return r.cells[1].Nodes() },
		"destination": func(r *region) []*replicatest.Node { return r.cells[2].Nodes() },
		"destination follower": func(r *region) []*replicatest.Node {
			return r.cells[2].ListOthers(r.cells[2].WaitForLeader())[:1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, func(t *testing.T, r *region) {
				r.createLargeBucket(bucketKey.Next())
				var isWithinTable atomic.Bool
				r.inspectBatch.Store(new(func(batch *peerpb.TransferBatch) {
					isWithinTable.Store(len(batch.TableChunk) > 0 && bytes.Equal(batch.From.Cursor, batch.To.Cursor))
				}))
				w, move := r.startWriter(bucketKey), newMove(routing.FullSpan, 1, 2)
				move.BytesPerSecond = 3 * maxBatchSize
				r.reconcileMove(move, "")
				r.cells[2].WaitUntil("a table is incomplete", isWithinTable.Load)
				time.Sleep(250 * time.Millisecond)
				crashed := listCrashed(r)
				require.NoError(t, crashed[0].Store().Flush())
				require.True(t, isWithinTable.Load())
				crashNodes(crashed...)()

				r.requireOutcome(move, peerpb.TransferStatus_FINISHED)
				w.finish(2)
				r.cells[2].RequireEqualDigests()
			})
		})
	}
}

// createLargeBucket creates a bucket whose objects fill more than two batches.
func (r *region) createLargeBucket(key routing.Key) {
	const keySize = 1000
	w := &writer{region: r, key: key, cell: 1}
	_, err := w.sendRequest((&cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket}).Envelope())
	for i := 0; err == nil && i < 3*maxBatchSize/keySize; i++ {
		_, err = w.sendRequest(newPutRequest(fmt.Sprintf("%0*d", keySize, i)))
	}
	require.NoError(r.t, err)
}
