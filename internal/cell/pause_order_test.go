package cell

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// pauseHolder is a cell or the control cell, with the numbers of the pauses and ended pauses that have reached it.
type pauseHolder struct {
	settings      *cellindexv1.RetentionSettings
	paused, ended uint64
}

func (h *pauseHolder) receive(other pauseHolder) {
	h.settings = MergeRetention(h.settings, other.settings)
	h.paused, h.ended = h.paused|other.paused, h.ended|other.ended
}

// The first holder is the control cell, which alone resumes. Each pause has a random clock.
func TestGarbageIsPausedUntilAResumeHasSeenEveryPause(t *testing.T) {
	for seed := range uint64(2000) {
		random, holders := rand.New(rand.NewPCG(seed, 0)), make([]pauseHolder, 4)
		for i := range holders {
			holders[i].settings = &cellindexv1.RetentionSettings{}
		}
		for step := range 20 {
			switch holder, choice := &holders[random.IntN(len(holders))], random.IntN(6); choice {
			case 0:
				now := time.Unix(1e6*random.Int64N(4), 1000*random.Int64N(1e6))
				holder.settings = PauseGarbage(holder.settings, holder.settings, now)
				holder.paused |= 1 << step
			case 1:
				holders[0].settings, holders[0].ended = ResumeGarbage(holders[0].settings), holders[0].paused
			default:
				holder.receive(holders[random.IntN(len(holders))])
			}
			for _, holder := range holders {
				require.True(t, holder.settings.GarbagePaused || holder.paused == holder.ended, "seed %d", seed)
			}
		}
		exchangeAll := func() {
			for _, holder := range holders {
				holders[0].receive(holder)
			}
			for i := range holders {
				holders[i].receive(holders[0])
			}
		}
		exchangeAll()
		holders[0].settings = ResumeGarbage(holders[0].settings)
		exchangeAll()
		for _, holder := range holders {
			require.False(t, holder.settings.GarbagePaused, "seed %d", seed)
			require.True(t, holder.settings.EqualVT(holders[0].settings), "seed %d", seed)
		}
	}
}

func TestKnownIssueCellThatHasMissedManyPausesPausesTheRegionAgain(t *testing.T) {
	stale := PauseGarbage(&cellindexv1.RetentionSettings{}, nil, time.Unix(1, 0))
	current := stale
	for second := range int64(maxSeenPauseCount) {
		current = PauseGarbage(current, current, time.Unix(10+second, 0))
	}
	knownissue.ExpectFailure(t, "resumed-pause-returns", MergeRetention(stale, ResumeGarbage(current)).GarbagePaused)
}

func TestCellThatHasMissedResumesKeepsNoPauseThatTheyHaveSeen(t *testing.T) {
	stale := PauseGarbage(&cellindexv1.RetentionSettings{}, nil, time.Unix(1, 0))
	current := ResumeGarbage(stale)
	for second := range int64(5) {
		current = ResumeGarbage(PauseGarbage(current, current, time.Unix(10+second, 0)))
		SetRevision(current, current.Revision+1)
		require.False(t, MergeRetention(stale, current).GarbagePaused)
	}
}
