package move

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// fakeNode serves the part of a node's report that a source reads.
type fakeNode struct {
	peerpb.UnimplementedNodeServiceServer
	name                      string
	isOutdated, isUnreachable atomic.Bool
}

func (n *fakeNode) GetNodeReport(context.Context, *peerpb.GetNodeReportRequest) (*peerpb.NodeReport, error) {
	switch {
	case n.isUnreachable.Load():
		return nil, errPartitioned
	case n.isOutdated.Load():
		return &peerpb.NodeReport{Name: n.name}, nil
	default:
		return &peerpb.NodeReport{Name: n.name, ProtocolVersion: peerpb.CurrentProtocol}, nil
	}
}

func (r *region) forbidBatches() {
	r.inspectBatch.Store(new(func(*peerpb.TransferBatch) { r.t.Error("the source sent a batch") }))
}

func TestSourceSendsNothingToACellWithAnotherFormat(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		w := r.startWriter(bucketKey)
		r.forbidBatches()
		r.nodes["node-2"].isUnreachable.Store(true)
		r.nodes["node-3"].isUnreachable.Store(true)
		r.reconcileMove(bucketMove, "")
		time.Sleep(2 * retryInterval)

		r.nodes["node-3"].isOutdated.Store(true)
		r.nodes["node-3"].isUnreachable.Store(false)
		require.Contains(t, r.requireOutcome(bucketMove, peerpb.TransferStatus_CANCELED), "node-3 has version 0")
		w.finish(1)
	})
}

func TestNextLeaderOfTheSourceChecksTheFormatAgain(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		r.nodes["node-2"].isUnreachable.Store(true)
		r.startUntil(bucketMove, "move is copying")
		r.nodes["node-3"].isOutdated.Store(true)
		crashNodes(r.cells[1].WaitForLeader())()
		require.Contains(t, r.requireOutcome(bucketMove, peerpb.TransferStatus_CANCELED), errFormatMismatch.Error())
		r.waitUntilNoMoveRemains()
	})
}

// The nodes of such a destination can still return to the previous release, which cannot read the span.
func TestCellWithALowerProtocolVersionReceivesNoSpan(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := startRegionAt(t, peerpb.ProtocolV5, peerpb.ProtocolV4)
		w := r.startWriter(bucketKey)
		r.reconcileMove(bucketMove, "")
		time.Sleep(10 * time.Second)
		require.Equal(t, peerpb.TransferStatus_RUNNING, r.reconcileMove(bucketMove, "").State)

		getVersion := func(string) uint32 { return peerpb.ProtocolV5 }
		require.NoError(t, r.cells[2].WaitForLeader().Replica().RaiseProtocol(t.Context(), getVersion))
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
		w.finish(2)
	})
}
