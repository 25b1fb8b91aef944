package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// confirmPlan makes request the command that plan prints.
func confirmPlan(request *cellindexv1.RecoverCellRequest, plan *cellindexv1.CellRecoveryPlan) {
	request.DryRun, request.DiscardedNodes, request.SourceNode = false, plan.DiscardedNodes, plan.Source.Node
}

func TestRecoveryUsesAReplicaThatIsOlderThanTheBackupOnlyIfItIsNamed(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := newRestoreProbe(enableBackup(region))
		p.putETag("first")
		p.waitForBackup()
		survivor, others := p.stopFollower()
		p.putETag("second")
		p.waitForBackup()
		p.destroyAndRestart(others)

		_, request := p.planRecovery("")
		request.SourceNode = ""
		_, err := p.requestRecovery(request)
		require.ErrorContains(t, err, "the backup of cell-001 is newer than the replica")
		require.ErrorContains(t, err, "cellindex cell restore")

		p.store.setUnmounted(true)
		_, err = p.requestRecovery(request)
		require.ErrorContains(t, err, "the backup of cell-001 can be newer than the replica")
		p.store.setUnmounted(false)

		request.SourceNode = survivor.Name
		plan, err := p.requestRecovery(request)
		require.NoError(t, err)
		require.True(t, plan.Applied)
		p.requireETag("first")
	})
}
