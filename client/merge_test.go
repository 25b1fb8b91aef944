package client

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// A merge raises the span time of the keys that were behind. The move without that jump is the control.
func TestKnownIssueJumpOfSpanTimeFailsAWriteThatAHungCellHasReceived(t *testing.T) {
	for _, jump := range []time.Duration{0, time.Minute} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account := connectAndWrite(t, region, Config{})
			region.completeMove(account, 2)
			region.updateState(func() { region.timeOffsets = map[string]time.Duration{account: jump} })
			region.silenceCell(1)
			_, err := c.PutObject(t.Context(), newPut(account))
			if jump == 0 {
				require.NoError(t, err)
				return
			}
			isUnknown := errors.Is(err, cellindexv1.Error_OUTCOME_UNKNOWN)
			knownissue.ExpectFailure(t, "merge-expires-rerouted-write", isUnknown)
			require.ErrorContains(t, err, "deadline has passed")
			requirePut(t, c, account, 2)
		})
	}
}
