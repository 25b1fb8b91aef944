package recovery

import (
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// clockReportGap exceeds the interval between two gossip exchanges of a node with one of its witnesses.
const clockReportGap = time.Minute

// measureAge returns the time since wallTime, by localTime or any clock of periods that can have shown it,
// whichever is longest. A slow clock, or one that was set back, therefore makes no state look recent.
func measureAge(wallTime, localTime time.Time, periods []*peerpb.ClockPeriod) time.Duration {
	age := localTime.Sub(wallTime)
	for _, period := range periods {
		isInPeriod := wallTime.After(time.Unix(0, period.FirstTime).Add(-clockReportGap)) &&
			wallTime.Before(time.Unix(0, period.LastTime).Add(clockReportGap))
		if isInPeriod || !period.HasEnded {
			age = max(age, time.Unix(0, period.CurrentTime).Sub(wallTime))
		}
	}
	return age
}
