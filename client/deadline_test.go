package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestClient_DeadlineNamesItsHistoryAndIsNotRetriedInAnother(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		newPutWithDeadline := func() *cellindexv1.PutObjectRequest {
			deadline, err := c.NewDeadline(t.Context(), account, testBucket, MaxCommitTimeout)
			require.NoError(t, err)
			request := newPut(account)
			request.CommitDeadline, request.HistoryId = deadline.Time, deadline.HistoryID
			return request
		}
		beforeRecovery := newPutWithDeadline()
		region.updateState(func() { region.historyID = 7 })
		_, err := c.PutObject(t.Context(), newPutWithDeadline())
		require.NoError(t, err)

		region.takeAttempts()
		_, err = c.PutObject(t.Context(), beforeRecovery)
		requireFailure(t, err, cellindexv1.Error_OUTCOME_UNKNOWN, cellindexv1.Error_UNKNOWN)
		require.Len(t, region.takeAttempts(), 1)
		requirePut(t, c, account, 3)
	})
}
