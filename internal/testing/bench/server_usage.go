package bench

import (
	"context"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/node/resources"
)

// ServerUsage is what a run cost the servers.
type ServerUsage struct {
	// CPUSeconds is the user and system time of all nodes during the run.
	CPUSeconds float64 `json:"cpu_seconds"`
	// PeakMemoryBytes is the highest resident size that any node has had.
	PeakMemoryBytes uint64 `json:"peak_memory_bytes"`
	// DiskBytes is the size of one replica of every cell at the start of the run.
	DiskBytes uint64 `json:"disk_bytes"`
	// DiskBytesPerObject divides DiskBytes by the number of preloaded objects.
	DiskBytesPerObject float64 `json:"disk_bytes_per_object"`
}

// MeasureOwnCPUSeconds returns the user and system time of this process between start and end.
func MeasureOwnCPUSeconds(ctx context.Context, start, end time.Time) float64 {
	concurrent.SleepUntil(ctx, start)
	before := resources.GetProcessUsage().CPUTime.Seconds()
	concurrent.SleepUntil(ctx, end)
	return resources.GetProcessUsage().CPUTime.Seconds() - before
}

// MeasureServerUsage compares the region's status at start and at end. It
// returns nil if either is unavailable or a node restarted in between, because
// the CPU time would then be incomplete.
func MeasureServerUsage(
	ctx context.Context,
	getStatus func(context.Context) (*cellindexv1.RegionStatus, error),
	objectCount int,
	start, end time.Time,
) *ServerUsage {
	var statuses [2]*cellindexv1.RegionStatus
	for i, instant := range []time.Time{start, end} {
		concurrent.SleepUntil(ctx, instant)
		status, err := getStatus(ctx)
		if err != nil {
			return nil
		}
		statuses[i] = status
	}
	usage := &ServerUsage{}
	for _, cell := range statuses[0].Cells {
		usage.DiskBytes += cell.DiskBytes
	}
	usage.DiskBytesPerObject = float64(usage.DiskBytes) / float64(objectCount)
	nodesBefore := map[string]*cellindexv1.NodeStatus{}
	for _, node := range statuses[0].Nodes {
		nodesBefore[node.Name] = node
	}
	for _, node := range statuses[1].Nodes {
		before := nodesBefore[node.Name]
		hasRestarted := node.Reachable && float64(node.UptimeSeconds+1) < end.Sub(start).Seconds()
		if hasRestarted || node.Reachable != before.GetReachable() {
			return nil
		}
		usage.CPUSeconds += node.CpuSeconds - before.GetCpuSeconds()
		usage.PeakMemoryBytes = max(usage.PeakMemoryBytes, node.PeakMemoryBytes)
	}
	return usage
}
