package replicahost

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestBurstOfHandshakesSuppressesOnlyReportsOfSilence(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		host := &Host{config: Config{IsBusyWithHandshakes: func() bool { return isBusy }}}
		leader := &instance{hostedReplica: &hostedReplica{host: host}}
		require.Equal(t, !isBusy, leader.allowsIncoming(&peerpb.RaftMessage{Type: peerpb.RaftMessage_LEADER_SILENT}))
		require.True(t, leader.allowsIncoming(&peerpb.RaftMessage{Type: peerpb.RaftMessage_LEADER_UNREACHABLE}))
	}
}
