package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func TestRepeatedResumptionsOfOneStateDoNotOverlap(t *testing.T) {
	const knownTime, interval, clockError = 3 * year, time.Hour, 29 * time.Minute
	wallTime := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	first := chooseResumeTime(knownTime, wallTime)
	for _, survivingTime := range []time.Duration{knownTime, first} {
		require.Greater(t, chooseResumeTime(survivingTime, wallTime.Add(interval-clockError)), first+interval)
	}
	require.Greater(t, chooseResumeTime(first, time.Time{}), first+interval)
	require.Positive(t, chooseResumeTime(first, wallTime.AddDate(5000, 0, 0))+10*year)
}

func TestResumptionShortensNoDelay(t *testing.T) {
	const now, delay = 100 * time.Hour, 24 * time.Hour
	record := NewState(1, routing.FullSpan).ResumeSpans(NewState(1), now, time.Time{}).FindOwned(modelKey)
	require.Equal(t, now-time.Second, record.GetEarlierTime(now+delay-time.Second, delay))
	require.Equal(t, record.ResumeTime, record.GetEarlierTime(now+delay, delay))
}
