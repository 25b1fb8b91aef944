package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/control/status"
)

func TestSumIncomingLoads_CountsOnlyRunningMoves(t *testing.T) {
	load := &peerpb.CellLoad{FollowerReadsPerSecond: 600, BusiestBuckets: []*peerpb.BucketLoad{
		{Bucket: &peerpb.BucketSize{Account: "acme", Name: "photos"}, ReadsPerSecond: 400, WritesPerSecond: 100},
	}}
	source := &status.Cell{
		Status: &cellindexv1.CellStatus{Id: "cell-001", CallsPerSecond: 1000},
		Leader: &peerpb.ReplicaReport{Cell: &peerpb.CellReport{Load: load}},
	}
	actual := sumIncomingLoads([]*status.Cell{source}, []*cellindexv1.Move{
		{State: cellindexv1.Move_COPYING, Account: "acme", Bucket: "photos", Source: "cell-001", Destination: "cell-002"},
		{State: cellindexv1.Move_SUCCEEDED, Account: "acme", Bucket: "photos", Source: "cell-001", Destination: "cell-003"},
	})
	require.Equal(t, map[string]cellLoad{"cell-002": {500, 300}}, actual)
}

func TestLoadAverage_RisesFasterThanItFalls(t *testing.T) {
	now := time.Now()
	average := loadAverage{}.addSample(cellLoad{callsPerSecond: 600}, now)
	require.InDelta(t, 900, average.addSample(cellLoad{callsPerSecond: 1200}, now.Add(loadRiseTime/2)).callsPerSecond, 0.1)
	require.InDelta(t, 560, average.addSample(cellLoad{}, now.Add(loadRiseTime/2)).callsPerSecond, 0.1)
}
