package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/client/replication"
)

func TestResumedGarbageStopsNoWriteOfARestoredOwner(t *testing.T) {
	runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
		p.setWindow(time.Hour)
		drill := p.startDrill()
		p.cutOver()
		require.NoError(t, p.pair.reverse().run(t.Context(), replication.CutOver))
		toCopy := p.pair
		toCopy.Destination, toCopy.Overwrite = drill.NewClient(ClientHosts[0]), true
		toCopy.catchUp()
		require.NoError(t, toCopy.run(t.Context(), replication.CutOver))
		require.NoError(t, putKey(t.Context(), toCopy.Destination, key))

		p.waitForBackup()
		require.NoError(t, drill.promoteCopy(false))
		require.NoError(t, putKey(t.Context(), toCopy.Destination, key))
	})
}
