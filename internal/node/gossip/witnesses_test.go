package gossip

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRevertedProcessDoesNotCountPastTheEvidence(t *testing.T) {
	runInRegion(t, func(t *testing.T, region testRegion) {
		witnessDisk := vfs.NewMem()
		informed, node := region.startNode(witnessDisk, "informed"), region.startNode(vfs.NewMem(), "a", "informed")
		time.Sleep(3*roundInterval + roundInterval/2)
		forgotten := node.ledger.Claim()
		forgotten.Generation += 10
		_, err := informed.ledger.Witness(forgotten)
		require.NoError(t, errors.Join(err, informed.ledger.Advance()))
		informed.stop()
		time.Sleep(time.Minute)

		region.startNode(witnessDisk, "informed")
		time.Sleep(3 * roundInterval)
		require.True(t, node.isSuspect.Load())
	})
}
