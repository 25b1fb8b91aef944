package gossip

import (
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	// minClockStep exceeds the delay of a report, which roundInterval bounds.
	minClockStep = 2 * roundInterval
	// maxClockPeriodCount bounds the history of one node. The oldest period is deleted first.
	maxClockPeriodCount = 8
)

// clockTable continues the wall clock of each node by the monotonic clock of this process, so that the age of
// an entry stays known after its leader's clock has stepped or stopped. It is safe for concurrent use.
type clockTable struct {
	mutex         sync.Mutex
	periodsByNode map[string][]clockPeriod
}

// clockPeriod lasts from one step of a wall clock to the next.
type clockPeriod struct {
	// firstTime and lastTime are Unix times in nanoseconds. This process has received the first at startTime.
	firstTime, lastTime int64
	startTime           time.Time
	// isLowerBound means that an earlier process has stored the period, so startTime is late by the downtime.
	isLowerBound bool
}

func (p clockPeriod) computeCurrentTime() int64 { return p.firstTime + int64(time.Since(p.startTime)) }

// recordTime ignores 0, which a node of protocol version 3 reports.
func (t *clockTable) recordTime(node string, wallTime int64) {
	if wallTime == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	periods := t.periodsByNode[node]
	if last := len(periods) - 1; last >= 0 && !periods[last].isLowerBound &&
		time.Duration(wallTime-periods[last].computeCurrentTime()).Abs() < minClockStep {
		periods[last].lastTime = wallTime
		return
	}
	if t.periodsByNode == nil {
		t.periodsByNode = map[string][]clockPeriod{}
	}
	periods = append(periods, clockPeriod{firstTime: wallTime, lastTime: wallTime, startTime: time.Now()})
	t.periodsByNode[node] = periods[max(len(periods)-maxClockPeriodCount, 0):]
}

// ListClockPeriods describes the wall clocks of nodes, which can include this one.
func (a *Agent) ListClockPeriods(nodes []string) (listed []*peerpb.ClockPeriod) {
	t := &a.clocks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, node := range nodes {
		periods := t.periodsByNode[node]
		for i, period := range periods {
			listed = append(listed, &peerpb.ClockPeriod{
				FirstTime: period.firstTime, LastTime: period.lastTime,
				CurrentTime: period.computeCurrentTime(), HasEnded: i < len(periods)-1,
				IsLowerBound: period.isLowerBound,
			})
		}
	}
	return listed
}
