package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

// newSlowSplitBucket makes each log entry of a data cell outlast the wait of the control cell's order.
func newSlowSplitBucket(region *Region) splitBucket {
	b, hosts := newSplitBucket(region), ListHosts(region.DataMachines()...)
	region.DegradeLinks(ListLinks(hosts, hosts), faultnet.Conditions{Delay: 60 * time.Millisecond})
	return b
}

func TestCanceledSplitCommitsNoFurtherStep(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		b := newSlowSplitBucket(region)
		for index := range 8 {
			initialCount, id := len(b.listPartitions()), fmt.Sprint("split-", index)
			admin := b.connectToAdmin()
			// The command is refused during a leadership transfer.
			region.WaitUntil("the split is accepted", func(*cellindexv1.RegionStatus) bool {
				_, err := admin.StartOperation(t.Context(), &cellindexv1.StartOperationRequest{
					Id: id, Kind: cellindexv1.Operation_SPLIT_BUCKET, Account: bulkName, Bucket: bulkName, Boundary: id,
				})
				return err == nil
			})
			time.Sleep(time.Duration(index) * 100 * time.Millisecond)
			canceled, err := admin.CancelOperation(t.Context(), &cellindexv1.CancelOperationRequest{Id: id})
			require.NoError(t, err)
			time.Sleep(2 * time.Second)
			b.waitForOperations()
			require.Len(t, b.listPartitions(), initialCount+int(min(canceled.DoneCount, 1)), "result: %v", canceled)
		}
	})
}

func TestSplitDuringAMergeFindsItsBucket(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		b := newSplitBucket(region)
		b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		require.NoError(t, b.startOperation(cellindexv1.Operation_MERGE_BUCKET, "m"))
		admin := b.connectToAdmin()
		request := &cellindexv1.StartOperationRequest{
			Id: "plan", Kind: cellindexv1.Operation_SPLIT_BUCKET, Account: bulkName, Bucket: bulkName, Boundary: "t",
			DryRun: true,
		}
		for deadline := time.Now().Add(RecoveryTimeout); ; time.Sleep(100 * time.Millisecond) {
			_, err := admin.StartOperation(t.Context(), request)
			if err == nil {
				return
			}
			require.NotEqual(t, codes.NotFound, status.Code(err), "%v", err)
			require.True(t, time.Now().Before(deadline), "%v", err)
		}
	})
}
