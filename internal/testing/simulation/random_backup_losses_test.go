package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// restoreBeforeLoss restores the bucket. In two of three cases the backup of the cell of lost lacks that restore,
// and alternative is then the state before it. The caller then ends that fault.
func (r *modelRun) restoreBeforeLoss() (lost restoreProbe, target datedModel, alternative bucketModel) {
	partitions := r.operator.listPartitions()
	lost, target = r.restoreProbe, r.drawTarget()
	lost.source = partitions[r.faultRandom.IntN(len(partitions))].Cell
	r.putKey(modelKeys[0])
	r.putKey(modelKeys[len(modelKeys)-1])
	r.waitForBackup()
	alternative = r.model.applyRestore(target.bucketModel)
	if voters := r.WaitForVoters(lost.source); r.commandRandom.IntN(3) > 0 {
		r.refuseUploadsOf(func(machine *Machine) bool { return slices.Contains(voters, machine) })
		alternative = r.model
	}
	err := r.restoreBucket(target.instant)
	if strings.Contains(fmt.Sprint(err), "until the backup store accepts a write") {
		require.Equal(r.t, r.model, r.readModel())
		r.acceptAllUploads()
		alternative, err = r.model.applyRestore(target.bucketModel), r.restoreBucket(target.instant)
	}
	require.NoError(r.t, err)
	time.Sleep(backupDelay)
	return lost, target, alternative
}

func (r *modelRun) acceptAllUploads() { r.refuseUploadsOf(func(*Machine) bool { return false }) }

// restoreLostCell destroys every replica of the cell of one partition.
func (r *modelRun) restoreLostCell() {
	lost, target, alternative := r.restoreBeforeLoss()
	voters := r.WaitForVoters(lost.source)
	PowerOff(voters...)
	r.acceptAllUploads()
	r.destroyAndRestart(voters)
	require.NoError(r.t, lost.restoreWithAcceptedLoss())
	r.waitUntilCellsServe()
	r.waitForBackup()
	r.settleRestore(target, alternative)
}

// restoreLostRegion follows the manual. The new backup has none of the earlier states.
func (r *modelRun) restoreLostRegion() {
	_, target, alternative := r.restoreBeforeLoss()
	PowerOff(r.Machines...)
	r.acceptAllUploads()
	r.wipeRegion()
	response := r.restoreRegion()
	r.waitUntilCellsServe()
	r.reconnect()
	r.splitProbe = newSplitProbe(r.restoreProbe)
	require.Equal(r.t, len(response.UnfinishedRestores) > 0, r.settleRestore(target, alternative))

	r.setWindow(time.Hour)
	require.NoError(r.t, r.promoteCopy(false))
	r.waitForBackup()
	r.history, r.hasUnprovenSpan = nil, false
}

// waitUntilCellsServe is WaitUntilHealthy beside the report of an unfinished restore.
func (r *modelRun) waitUntilCellsServe() {
	r.WaitUntil("every cell serves with all its replicas", func(status *cellindexv1.RegionStatus) bool {
		return !slices.ContainsFunc(status.Problems, func(problem *cellindexv1.Problem) bool {
			return problem.Code == "cell_unavailable" || problem.Code == "cell_under_replicated" ||
				problem.Code == "span_disputed"
		})
	})
}

func TestTimeBeforeAMergeInARestoredRegionNeedsNoFlag(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p, _ := startSplitProbe(region, time.Hour)
		for i, machine := range p.Machines { // The two cells then resume at different span times.
			machine.StepClock(time.Duration(i) * time.Millisecond)
		}
		p.wipeRegion()
		p.restoreRegion()
		p.WaitUntilHealthy()
		p.reconnect()
		p = newSplitProbe(p.restoreProbe)
		p.setWindow(time.Hour)
		require.NoError(t, p.promoteCopy(false))
		p.waitForBackup()
		target := p.putBothKeys("restored")
		p.operator.runOperation(cellindexv1.Operation_MERGE_BUCKET, "m")
		p.putBothKeys("merged")
		p.source = p.operator.listPartitions()[0].Cell
		p.waitForBackup()
		survivor, others := p.stopFollower()
		p.destroyAndRestart(others)
		p.recoverCellFrom(p.source, survivor.Name)
		p.waitForBackup()
		require.NoError(t, p.restoreBucket(target))
		p.requireBothKeys("restored")
	})
}
