package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vokara/cellindex/internal/base/routing"
)

func TestOnlyNodesWithoutARecentProbeGetTheLongestRoundTrip(t *testing.T) {
	future, past := time.Now().Add(time.Hour), time.Now().Add(-time.Second)
	meter := &SlowLinkMeter{links: map[string]linkState{
		"slow":    {roundTrip: 2 * time.Second, expiry: future},
		"slowest": {roundTrip: 3 * time.Second, expiry: future},
		"silent":  {expiry: future, isProbing: true},
		"expired": {roundTrip: 4 * time.Second, expiry: past},
	}}
	getRoundTrip := meter.EstimateRoundTrips()
	for address, expected := range map[string]time.Duration{
		"slow": 2 * time.Second, "silent": 0, "expired": 3 * time.Second, "unknown": 3 * time.Second,
	} {
		assert.Equal(t, expected, getRoundTrip(routing.Node{Address: address}), address)
	}
	assert.NotContains(t, meter.links, "expired")
}
