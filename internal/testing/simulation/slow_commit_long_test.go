//go:build long

package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Under each fault, a call to another node that needs a commit takes 1 to 3 s.
var slowCommitFaults = map[string]func(*Region) (end func()){
	"disks":   func(region *Region) func() { return region.SlowDownAllSyncs(time.Second) },
	"network": func(region *Region) func() { return region.delayLinksBetweenNodes(900 * time.Millisecond) },
}

// slowOperations each prepare a state, call slowDown, and then perform the operation.
var slowOperations = map[string]func(p restoreProbe, slowDown func()){
	"bucket restore": func(p restoreProbe, slowDown func()) {
		instant := p.putETag("restored")
		p.putETag("replaced")
		p.waitForBackup()
		slowDown()
		require.NoError(p.t, p.restoreBucket(instant))
	},
	"garbage pause": func(p restoreProbe, slowDown func()) {
		slowDown()
		for _, isPaused := range []bool{true, false} {
			response, err := p.connectToBackups().UpdateRetention(p.t.Context(), newPauseRequest(isPaused))
			require.NoError(p.t, err)
			require.Empty(p.t, response.PendingCells)
			require.False(p.t, response.PauseLacksQuorum)
		}
	},
	"garbage release": func(p restoreProbe, slowDown func()) {
		p.setWindow(restoreWindow)
		p.putETag("released")
		p.putETag("current")
		slowDown()
		p.WaitUntil("the garbage is due", func(*cellindexv1.RegionStatus) bool {
			ctx, cancel := context.WithTimeout(p.t.Context(), 30*time.Second)
			defer cancel()
			span := &cellindexv1.FetchGarbageRequest{}
			for {
				page, err := p.writer.client.FetchGarbage(ctx, span)
				if span.Cursor = page.GetNextCursor(); err != nil || len(page.Records) > 0 || span.Cursor == nil {
					return len(page.GetRecords()) > 0
				}
			}
		})
	},
	"drain": func(p restoreProbe, slowDown func()) {
		drained := p.WaitForVoters(p.source)[1]
		slowDown()
		p.requireOperation(cellindexv1.Operation_DRAIN, drained)
		p.waitUntilDrained(drained)
	},
	"maintenance": func(p restoreProbe, slowDown func()) {
		stopped := p.WaitForVoters(p.source)[0]
		slowDown()
		p.requireOperation(cellindexv1.Operation_MAINTENANCE, stopped)
	},
	"cell recovery": func(p restoreProbe, slowDown func()) {
		p.putETag("kept")
		p.waitForBackup()
		voters := p.WaitForVoters(p.source)
		slowDown()
		for _, machine := range voters[1:] {
			machine.WipeDisk()
		}
		p.recoverCell(p.source)
	},
	"dispute": resolveDispute,
}

func TestOperationsFinishWhileEachCommitTakesSeconds(t *testing.T) {
	t.Parallel()
	for faultName, startFault := range slowCommitFaults {
		for name, perform := range slowOperations {
			t.Run(faultName+"/"+name, func(t *testing.T) {
				t.Parallel()
				runWithSlowCommits(t, startFault, perform)
			})
		}
	}
}
