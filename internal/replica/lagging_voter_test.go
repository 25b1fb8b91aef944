package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestSlowLeaderLeavesWhileALaggingVoterReceivesParts(t *testing.T) {
	for name, test := range map[string]struct {
		operationDelay, messageDelay, timeout time.Duration
	}{
		"slow disk": {operationDelay: 20 * time.Millisecond, timeout: 2 * time.Second},
		"slow link": {messageDelay: 100 * time.Millisecond, timeout: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			options := replicatest.Options{}
			options.Latency = time.Millisecond
			runGroup(t, options, func(t *testing.T, g *group, leader *node) {
				lagging, limitBandwidth := g.ListOthers(leader)[0], newBandwidthFilter(mebibyte/2)
				faultTime := time.Now().Add(4 * time.Second)
				g.SetFilter(func(from, to *node, message *peerpb.RaftMessage) deliveryRule {
					switch {
					case to == lagging:
						return limitBandwidth(from, to, message)
					case from == leader && time.Now().After(faultTime):
						return deliveryRule{Delay: test.messageDelay}
					}
					return deliveryRule{}
				})
				// The lagging voter needs 20 s for this entry.
				require.NoError(t, waitForResult(t, proposeBulkValues(leader, 10, 0)))
				putValues(t, leader, "later", 1)
				time.Sleep(time.Until(faultTime))
				require.True(t, leader.Replica().TermState().Serving)

				leader.Disk().SetHook(func() error {
					time.Sleep(test.operationDelay)
					return nil
				})
				defer leader.Disk().SetHook(nil)
				for time.Since(faultTime) < test.timeout {
					proposeIncrement(leader.Replica(), "counter")
					time.Sleep(50 * time.Millisecond)
				}
				require.EqualValues(t, 1, leader.Replica().Status().Counters.SlowTransfers)
				require.False(t, leader.Replica().TermState().Serving)
			})
		})
	}
}
