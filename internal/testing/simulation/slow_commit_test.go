package simulation

import (
	"slices"
	"testing"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// runWithSlowCommits runs perform, which prepares a state, calls slowDown, and then performs an operation.
func runWithSlowCommits(t *testing.T, startFault func(*Region) (end func()), perform func(restoreProbe, func())) {
	Run(t, separateCells, func(_ *testing.T, region *Region) {
		endFault := func() {}
		defer func() { endFault() }()
		perform(startRestoreProbe(region, time.Hour), func() {
			endFault = startFault(region)
			time.Sleep(20 * time.Second)
		})
	})
}

func resolveDispute(p restoreProbe, slowDown func()) {
	acceptUploads := p.recoverSourceOfStalledMove()
	slowDown()
	acceptUploads()
	p.WaitUntil("the dispute has ended", func(*cellindexv1.RegionStatus) bool {
		reports := p.listLeaderReports()
		return len(reports) >= 2 && !slices.ContainsFunc(reports, func(report *peerpb.ReplicaReport) bool {
			return len(report.GetCell().GetDisputes()) > 0
		})
	})
}

func delayLinksBy600Milliseconds(region *Region) (end func()) {
	return region.delayLinksBetweenNodes(600 * time.Millisecond)
}

func TestDisputeEndsOnASlowNetwork(t *testing.T) {
	t.Parallel()
	runWithSlowCommits(t, delayLinksBy600Milliseconds, resolveDispute)
}

func TestKnownIssueMoveNeedsFastCommits(t *testing.T) {
	t.Parallel()
	runWithSlowCommits(t, delayLinksBy600Milliseconds, func(p restoreProbe, slowDown func()) {
		slowDown()
		p.startMove()
		time.Sleep(40 * time.Second)
		p.putETag("served")
		knownissue.ExpectFailure(t, "slow-commits-stop-operations", p.writer.client.Locate(bulkName,
			bulkName) == p.source)
	})
}
