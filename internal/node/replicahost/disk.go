package replicahost

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/node/datadir"
)

const (
	diskPollInterval = 500 * time.Millisecond
	// stoppedVoterTimeout is longer than a restart, which should fail no write.
	stoppedVoterTimeout = 10 * time.Second
	// The default reserve is 1/reserveDivisor of the disk, within these bounds. It
	// holds compaction outputs, the log entries of deletes, and the writes that
	// arrive before the cells' leaders learn that the disk is full.
	reserveDivisor  = 50
	minReserveBytes = 512 << 20
	maxReserveBytes = 8 << 30
)

// diskMonitor tracks whether the node is within its disk reserve.
type diskMonitor struct {
	directory *datadir.Directory
	logger    *slog.Logger
	// configuredReserveBytes is 0 for the default.
	configuredReserveBytes uint64
	report                 atomic.Pointer[peerpb.DiskReport]
}

func newDiskMonitor(config Config) *diskMonitor {
	monitor := &diskMonitor{
		directory:              config.Directory,
		logger:                 config.Logger,
		configuredReserveBytes: uint64(config.DiskReserveBytes),
	}
	monitor.report.Store(&peerpb.DiskReport{})
	monitor.pollDisk()
	return monitor
}

func (m *diskMonitor) run(ctx context.Context) {
	for concurrent.Sleep(ctx, diskPollInterval) {
		m.pollDisk()
	}
}

// pollDisk keeps the previous report if the file system does not provide its usage.
func (m *diskMonitor) pollDisk() {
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

func (m *diskMonitor) getReserveBytes(totalBytes uint64) uint64 {
	if m.configuredReserveBytes != 0 {
		return m.configuredReserveBytes
	}
	return min(max(totalBytes/reserveDivisor, minReserveBytes), maxReserveBytes, totalBytes/4)
}

func (h *Host) isFullVoter(member *peerpb.Member) bool {
	if member.Node == h.config.Self.Name {
		return member.IsVoter() && h.IsDiskFull()
	}
	return member.IsVoter() && h.config.Peers.IsDiskFull(member.Node)
}

// inspectDisks moves the leadership off a full disk before a failed write forces an election.
func (i *instance) inspectDisks(status *peerpb.ReplicaStatus) {
	if !slices.ContainsFunc(status.Cell.Members, i.host.isFullVoter) {
		i.fullDiskStatus.Store(nil)
		return
	}
	i.fullDiskStatus.Store(status)
	if !status.Serving || !i.host.IsDiskFull() || i.isCellFull() {
		return
	}
	for _, progress := range status.Members {
		member := status.Cell.FindMember(progress.ReplicaId)
		if progress.Healthy && member.IsVoter() && !i.host.isFullVoter(member) {
			err := i.replica.TransferLeadership(i.ctx, member.ReplicaId)
			i.logger.Warn("transferred leadership because the disk is full", "successor", member.Node, "error", err)
			return
		}
	}
}

// isCellFull reports whether the cell's majority depends on a voter with a full disk. The cell
// then refuses new data, because it would stop once that voter has used up its reserve.
func (r *hostedReplica) isCellFull() bool {
	status := r.fullDiskStatus.Load()
	if status == nil {
		return false
	}
	voters := status.Cell.ListVoters()
	usableCount := 0
	for _, voter := range voters {
		isStopped := slices.ContainsFunc(status.Members, func(progress *peerpb.MemberProgress) bool {
			return progress.ReplicaId == voter.ReplicaId &&
				time.Duration(progress.SilentNanoseconds) > stoppedVoterTimeout
		})
		if !isStopped && !r.host.isFullVoter(voter) {
			usableCount++
		}
	}
	return usableCount <= len(voters)/2
}

// DiskReport returns the latest usage of the disk. The caller must not modify it.
func (h *Host) DiskReport() *peerpb.DiskReport { return h.disk.report.Load() }

// IsDiskFull reports whether the free space is below the reserve.
func (h *Host) IsDiskFull() bool { return h.DiskReport().Full }

// ProbeDisk implements peerpb.HostServiceServer.
func (h *Host) ProbeDisk(ctx context.Context, _ *peerpb.ProbeDiskRequest) (*peerpb.ProbeDiskResponse, error) {
	err := h.config.Directory.ProbeWrite(ctx)
	if err != nil {
		h.config.Logger.Error("disk failed a write probe", "error", err)
	}
	return &peerpb.ProbeDiskResponse{}, err
}
