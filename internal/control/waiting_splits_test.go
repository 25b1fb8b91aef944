package control

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/control/balancer"
)

func newLeaderWithLog(t *testing.T) *leader {
	l, log := newMoveLeader(t), &memoryLog{store: kvtest.NewStore()}
	effects, err := encodeInitialState(l.state, l.routingMap)
	require.NoError(t, errors.Join(err, effects.ApplyTo(log.store)))
	l.log = log
	for _, cell := range l.cells {
		cell.Descriptor = &peerpb.CellDescriptor{}
	}
	return l
}

func TestWaitingSplitsHoldNoSlotAndAreReported(t *testing.T) {
	l := newLeaderWithLog(t)
	for index := range minMoveLimit {
		bucket := balancer.Bucket{Account: "acme", Name: fmt.Sprint("bucket-", index)}
		split := newBalancerOperation(cellindexv1.Operation_SPLIT_BUCKET, bucket, "it has too many records")
		split.Boundary, split.StartTime = "m", timestamppb.New(time.Now().Add(-time.Minute))
		l.state.Operations = append(l.state.Operations, split)
	}
	require.False(t, l.buckets.canStartMove())
	require.Empty(t, l.partitions.listWaitingSplits())

	l.partitioner.blockReasons = blockReasons{}
	for _, split := range l.state.Operations {
		require.NoError(t, l.partitioner.recordProgress(t.Context(), split, errors.New("the bucket is not migrated")))
	}
	require.True(t, l.buckets.canStartMove())
	require.Empty(t, l.findRepartitionedCells())
	require.NoError(t, l.partitions.splitOversizedBuckets(t.Context()))
	require.Len(t, l.state.OversizedBuckets, minMoveLimit)
}

func TestWaitingMovesHoldNoSlot(t *testing.T) {
	l := newLeaderWithLog(t)
	for range minMoveLimit {
		l.state.Moves = append(l.state.Moves, &cellindexv1.Move{
			Source: "cell-001", State: cellindexv1.Move_COPYING, StartTime: timestamppb.New(time.Now().Add(-time.Hour)),
		})
	}
	require.False(t, l.buckets.canStartMove())
	l.state.Moves[0].WaitReason = "the destination lacks a voter"
	require.True(t, l.buckets.canStartMove())
}
