package replicahost

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// stoppedVoterTimeout is longer than a restart, which should fail no write.
const stoppedVoterTimeout = 10 * time.Second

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

// IsDiskFull reports whether the free space is below the reserve.
func (h *Host) IsDiskFull() bool { return h.config.Disk.GetReport().Full }
