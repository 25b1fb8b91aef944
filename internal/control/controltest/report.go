package controltest

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// These values give a report the size that it has in a busy region.
const (
	listedBucketCount     = 8
	counterValue          = 1 << 32
	recordCount           = 50_000_000
	defaultCallsPerSecond = 150
)

// reportReplicaLocked returns nil if the cell has left the node.
func (c *simulatedCell) reportReplicaLocked(nodeName string) *peerpb.ReplicaReport {
	c.advanceLocked()
	self := peerpb.FindMemberOn(c.descriptor.Members, nodeName)
	if self == nil {
		return nil
	}
	report := newFollowerReport(c.descriptor, self.ReplicaId)
	report.DiskBytes = c.fleet.config.ReplicaBytes
	report.Status.Term, report.Status.LeaderReplicaId = c.term, c.leaderID
	if !self.IsVoter() || c.descriptor.Replacement != nil {
		report.Status.Counters.SnapshotBytesReceived = c.countCopiedBytesLocked(nodeName)
	}
	if report.ReplicaId != c.leaderID {
		return report
	}
	report.Status.Role, report.Status.Serving = peerpb.ReplicaStatus_LEADER, true
	for _, member := range c.descriptor.Members {
		isActive := !c.isStoppedLocked(member)
		isHealthy := isActive && member.IsVoter() && !c.fleet.nodes[member.Node].machine.IsLagging
		report.Status.Members = append(report.Status.Members, &peerpb.MemberProgress{
			ReplicaId: member.ReplicaId, MatchIndex: counterValue,
			Active: isActive, Healthy: isHealthy, ReceivingSnapshot: isActive && !member.IsVoter(),
			CallDelayNanoseconds: int64(c.fleet.nodes[member.Node].machine.CallDelay),
		})
	}
	addUsage(report.Cell, c.fleet.nodes[nodeName].addNoiseLocked(c.callsPerSecond))
	return report
}

// countCopiedBytesLocked returns what the newest learner has received, if it is on nodeName.
func (c *simulatedCell) countCopiedBytesLocked(nodeName string) uint64 {
	config := c.fleet.config
	if c.fleet.nodes[nodeName].machine.StallsCopies {
		return 0
	}
	remaining := max(0, time.Until(c.caughtUpAt))
	return uint64(float64(config.ReplicaBytes) * (1 - remaining.Seconds()/config.CopyDuration.Seconds()))
}

func newFollowerReport(descriptor *peerpb.CellDescriptor, replicaID uint64) *peerpb.ReplicaReport {
	return &peerpb.ReplicaReport{
		CellId:      descriptor.CellId,
		Incarnation: descriptor.Incarnation,
		ReplicaId:   replicaID,
		State:       peerpb.ReplicaReport_RUNNING,
		Status: &peerpb.ReplicaStatus{
			Cell:         descriptor,
			ReplicaId:    replicaID,
			LastIndex:    counterValue,
			CommitIndex:  counterValue,
			AppliedIndex: counterValue,
			Counters: &peerpb.ReplicaCounters{
				CommandsProposed: counterValue, EntriesProposed: counterValue, LogSyncs: counterValue,
				LogSyncNanoseconds: counterValue, MessagesSent: counterValue, ReadRounds: counterValue,
			},
		},
		Cell: &peerpb.CellReport{Counters: &peerpb.CellCounters{Reads: counterValue, Writes: counterValue}},
	}
}

// addUsage adds what only a leader reports.
func addUsage(report *peerpb.CellReport, callsPerSecond float64) {
	bucket := &peerpb.BucketSize{
		RoutingKey:  routing.MaxKey[:],
		Account:     "account-1234567",
		Name:        "bucket-12345678",
		ObjectCount: 1 << 20,
		RecordCount: 1 << 20,
	}
	report.IsLeader = true
	report.Load = &peerpb.CellLoad{
		ReadsPerSecond:  callsPerSecond * (1 - writeFraction),
		WritesPerSecond: callsPerSecond * writeFraction,
		BusiestBuckets: slices.Repeat(
			[]*peerpb.BucketLoad{{Bucket: bucket, ReadsPerSecond: 1, WritesPerSecond: 1}}, listedBucketCount,
		),
	}
	report.Contents = &peerpb.CellContents{
		ObjectCount: recordCount, RecordCount: recordCount,
		LargestBuckets: slices.Repeat([]*peerpb.BucketSize{bucket}, listedBucketCount),
	}
}
