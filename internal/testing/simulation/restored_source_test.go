package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestRestoredSourceKeepsTheOnlyCopyThatABackupHas(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.putETag("moved")
		sourceVoters, destinationVoters := p.WaitForVoters(p.source), p.WaitForVoters(p.destination)
		acceptUploads := p.applyToVoters(p.destination, (*Machine).RefuseUploads)
		p.startMove()
		p.destroyAndRestart(sourceVoters)
		require.NoError(t, p.restoreWithAcceptedLoss())
		time.Sleep(30 * time.Second)
		require.Equal(t, "moved", p.fetchLocation())

		PowerOff(destinationVoters...)
		acceptUploads()
		p.destroyAndRestart(destinationVoters)
		// The backup of the destination ends before the move, so it cannot date the copy of the source.
		_, err := p.connectToBackups().RestoreCell(t.Context(),
			&cellindexv1.RestoreCellRequest{Cell: p.destination.String(), AcceptUnverifiedLocations: true})
		require.NoError(t, err)
		require.Equal(t, "moved", p.fetchLocation())
	})
}
