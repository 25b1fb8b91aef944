// Package diskspace tracks the free space of a node's disk, and probes whether the disk accepts writes.
package diskspace

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/node/datadir"
)

const (
	diskPollInterval = 500 * time.Millisecond
	// The default reserve is 1/reserveDivisor of the disk, within these bounds. It
	// holds compaction outputs, the log entries of deletes, and the writes that
	// arrive before the cells' leaders learn that the disk is full.
	reserveDivisor  = 50
	minReserveBytes = 512 << 20
	maxReserveBytes = 8 << 30
)

// Monitor tracks whether the node is within its disk reserve. It is safe for concurrent use.
type Monitor struct {
	directory *datadir.Directory
	logger    *slog.Logger
	// configuredReserveBytes is 0 for the default.
	configuredReserveBytes uint64
	report                 atomic.Pointer[peerpb.DiskReport]
}

// NewMonitor reads the usage once. A reserveBytes of 0 selects the default.
func NewMonitor(directory *datadir.Directory, reserveBytes int64, logger *slog.Logger) *Monitor {
	monitor := &Monitor{
		directory:              directory,
		logger:                 logger,
		configuredReserveBytes: uint64(reserveBytes),
	}
	monitor.report.Store(&peerpb.DiskReport{})
	monitor.pollDisk()
	return monitor
}

// Run polls the disk until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for concurrent.SleepUntilTick(ctx, diskPollInterval) {
		m.pollDisk()
	}
}

// pollDisk keeps the previous report if the file system does not provide its usage.
func (m *Monitor) pollDisk() {
	usage, err := m.directory.FS().GetDiskUsage(m.directory.Path())
	if err != nil || usage.TotalBytes == 0 {
		return
	}
	next := &peerpb.DiskReport{
		TotalBytes:     usage.TotalBytes,
		AvailableBytes: usage.AvailBytes,
		ReserveBytes:   m.getReserveBytes(usage.TotalBytes),
	}
	threshold, wasFull := next.ReserveBytes, m.report.Load().Full
	if wasFull {
		// Without hysteresis, each compaction would resume writes for a moment.
		threshold += threshold / 8
	}
	next.Full = next.AvailableBytes < threshold
	archives, _ := m.directory.ListArchives() // The next poll tries again.
	next.ArchivedReplicaCount = uint32(len(archives))
	m.report.Store(next)
	switch {
	case next.Full && !wasFull:
		m.logger.Error("disk is full", "available_bytes", next.AvailableBytes, "reserve_bytes", next.ReserveBytes)
	case wasFull && !next.Full:
		m.logger.Info("disk has space again", "available_bytes", next.AvailableBytes)
	}
}

func (m *Monitor) getReserveBytes(totalBytes uint64) uint64 {
	if m.configuredReserveBytes != 0 {
		return m.configuredReserveBytes
	}
	return min(max(totalBytes/reserveDivisor, minReserveBytes), maxReserveBytes, totalBytes/4)
}

// GetReport returns the latest usage of the disk. The caller must not modify it.
func (m *Monitor) GetReport() *peerpb.DiskReport { return m.report.Load() }

// ProbeDisk implements peerpb.HostServiceServer.
func (m *Monitor) ProbeDisk(ctx context.Context, _ *peerpb.ProbeDiskRequest) (*peerpb.ProbeDiskResponse, error) {
	err := m.directory.ProbeWrite(ctx)
	if err != nil {
		m.logger.Error("disk failed a write probe", "error", err)
	}
	return &peerpb.ProbeDiskResponse{}, err
}
