package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func resumeByWallClock(knownTime, previousTime time.Duration, wallTime time.Time) time.Duration {
	return chooseResumeTime(knownTime, previousTime, ComputeResumeTime(wallTime))
}

func TestRepeatedResumptionsOfOneStateDoNotOverlap(t *testing.T) {
	const knownTime, interval, clockError = 3 * year, time.Hour, 29 * time.Minute
	wallTime := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	first := resumeByWallClock(knownTime, 0, wallTime)
	require.Greater(t, resumeByWallClock(knownTime, 0, wallTime.Add(interval-clockError)), first+interval)
	require.Greater(t, resumeByWallClock(first, first, wallTime.Add(interval-clockError)), first+interval)
	require.Greater(t, resumeByWallClock(first, first, time.Time{}), first+interval)
	require.Positive(t, resumeByWallClock(first, first, wallTime.AddDate(5000, 0, 0))+10*year)
}

func TestResumptionShortensNoDelay(t *testing.T) {
	const now, delay = 100 * time.Hour, 24 * time.Hour
	record := NewState(1, routing.FullSpan).ResumeSpans(NewState(1), now, MinResumeTime, 1, 0).
		FindOwned(modelKey.Start())
	require.Equal(t, now-time.Second, record.GetEarlierTime(now+delay-time.Second, delay))
	require.Equal(t, record.ResumeTime, record.GetEarlierTime(now+delay, delay))
}

func TestResumptionFromARecentStateNeedsNoCorrectClock(t *testing.T) {
	const interval, lostTime = time.Hour, 29 * time.Minute
	wallTime := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	first := resumeByWallClock(0, 0, wallTime)
	survivingTime, correctTime := first+interval-lostTime, wallTime.Add(interval)
	for clockError := -2 * interval; clockError < 2*interval; clockError += time.Second {
		require.Greater(t, resumeByWallClock(survivingTime, first, correctTime.Add(clockError)), first+interval)
	}
	require.Equal(t, resumeByWallClock(0, 0, correctTime), resumeByWallClock(first+interval, first, correctTime),
		"with a correct clock, a return to an older state must not go back")
}

func TestErasedResumeTimeIsRestored(t *testing.T) {
	const now = time.Hour
	for skippedTime, expected := range map[time.Duration]time.Duration{time.Second: 0, MaxDeadlineRetention: now} {
		source := NewState(1, routing.FullSpan)
		source.Records[0].SkippedTime = skippedTime
		restored := source.RestoreResumeTimes(now)
		require.Equal(t, expected, restored.FindOwned(modelKey.Start()).ResumeTime)
		require.Same(t, restored, restored.RestoreResumeTimes(2*now))

		activateMove := func(proof []byte) time.Duration {
			accepted := mustCommit(NewState(2).Accept(firstMove))
			activated := mustCommit(accepted.Activate(firstMove, proof, Receipt{Progress: completeCopy}, now))
			return activated.FindOwned(modelKey.Start()).ResumeTime
		}
		earlierProof, err := handoff{sourceTime: now, records: source.Records}.signMove(firstMove)
		require.NoError(t, err)
		require.Equal(t, expected, activateMove(earlierProof))
		require.Zero(t, activateMove(handOff(source, firstMove, now).FindProof(modelKey.Start())),
			"the skips of stalled moves are no recovery")
	}
}
