package recovery

import (
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// clockReportGap exceeds the interval between two gossip exchanges of a node with one of its witnesses.
const clockReportGap = time.Minute

// measureAge returns the time since wallTime, by localTime or any clock of periods that can have shown it,
// whichever is longest. A slow clock, or one that was set back, therefore makes no state look recent.
// A lower bound only raises a known age: the result stays negative if every other clock is before wallTime.
func measureAge(wallTime, localTime time.Time, periods []*peerpb.ClockPeriod) time.Duration {
	age, minAge := localTime.Sub(wallTime), time.Duration(0)
	for _, period := range periods {
		isInPeriod := wallTime.After(time.Unix(0, period.FirstTime).Add(-clockReportGap)) &&
			wallTime.Before(time.Unix(0, period.LastTime).Add(clockReportGap))
		switch periodAge := time.Unix(0, period.CurrentTime).Sub(wallTime); {
		case !isInPeriod && period.HasEnded:
		case period.IsLowerBound:
			minAge = max(minAge, periodAge)
		default:
			age = max(age, periodAge)
		}
	}
	if age < 0 {
		return age - minAge // The clocks were set back by at least that much.
	}
	return max(age, minAge)
}
