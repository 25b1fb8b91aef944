package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/control/controltest"
)

func TestGuardDoesNotCountADamagedVoter(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		voters := r.listFirstCellVoters()
		r.requireAccepted(maintenance, voters[0])
		r.SetMachine(controltest.Machine{HasDamage: true}, voters[1])
		_, refusal := r.requireRefused(removal, voters[0])
		require.Contains(t, refusal.Cells[0].UnavailableVoters, voters[1]+" (damaged)")

		r.releaseNodes(maintenance, voters[0])
		r.requireRefused(maintenance, voters[2])
		r.waitForSuccess(r.requireAccepted(removal, voters[1]))
	})
}

func TestLostVoterIsDrainedBesideADamagedOne(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		voters := r.listFirstCellVoters()
		r.SetMachine(controltest.Machine{HasDamage: true}, voters[0])
		r.StopNodes(voters[1])
		r.waitUntil("cell-001 has a running leader", func() bool {
			leader := r.ListCells()[1].Leader
			return leader != "" && leader != voters[1]
		})
		r.requireRefused(maintenance, voters[1])
		r.requireRefused(drain, voters[2])
		r.requireRefused(drain, voters[1], voters[2])
		message, _ := r.requireRefused(removal, voters[1])
		require.Contains(t, message, "run 'cellindex node drain' first")

		r.waitForSuccess(r.requireAccepted(drain, voters[1]))
		r.waitForSuccess(r.requireAccepted(removal, voters[1]))
	})
}

func TestLostVoterIsRepairedBesideADamagedOne(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		voters := r.listFirstCellVoters()
		r.SetMachine(controltest.Machine{HasDamage: true}, voters[0])
		r.StopNodes(voters[1])
		r.waitUntilEmpty(voters[1])
	})
}
