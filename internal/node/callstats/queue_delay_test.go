package callstats

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestQueueDelayIsTheLongestRecentWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, request := NewNode(Config{}), (&cellindexv1.GetObjectRequest{}).Envelope()
		node.GetCell(1).RecordCall(request, time.Now().Add(-time.Second), time.Now())
		node.GetCell(2).RecordCall(request, time.Now().Add(-minQueueDelay), time.Now())
		require.Equal(t, time.Second, node.QueueDelay())
		time.Sleep(2 * queueDelayLifetime)
		require.Zero(t, node.QueueDelay())
	})
}
