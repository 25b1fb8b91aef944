package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaseStartsWhenItsRoundWasSent(t *testing.T) {
	var member link
	sendTime := time.Now()
	member.recordPromptMessage(1, sendTime)
	require.Equal(t, sendTime, member.recordAnswer(1, sendTime.Add(time.Second)))
}
