package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/cell/index"
)

// fixedPeerClock is unknown if it is 0.
type fixedPeerClock int64

func (c fixedPeerClock) GetReachedTime() time.Time { return time.UnixMilli(int64(c)) }

func (c fixedPeerClock) FindLatestTime([]string) (time.Time, bool) {
	return c.GetReachedTime(), c != 0
}

func TestDefaultRetentionStartsOnlyAtATimeThatTwoClocksShow(t *testing.T) {
	const lowerMs, upperMs = 1e12, 2e12
	for peer, expected := range map[fixedPeerClock]int64{
		lowerMs - 1000: lowerMs, upperMs - 1000: upperMs, 0: index.UnknownUpperMs, 1.5e12: index.UnknownUpperMs,
	} {
		config := Config{PeerClocks: peer}
		require.Equal(t, expected, config.verifyUpperBound(index.MajorityTime{LowerMs: lowerMs, UpperMs: upperMs}, nil))
	}
}
