package scheduling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDutyCycleLimiter_AllowsShareAndOneBurst(t *testing.T) {
	limiter := NewDutyCycleLimiter(0.25, 10*time.Millisecond)
	now := time.Unix(0, 0)
	for range 2 {
		allowedCount := 0
		for range 1000 {
			if limiter.Allows(now) {
				limiter.Charge(now, now.Add(time.Millisecond))
				allowedCount++
			}
			now = now.Add(time.Millisecond)
		}
		require.Equal(t, 250+10, allowedCount)
		now = now.Add(time.Hour)
	}
}
