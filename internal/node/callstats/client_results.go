package callstats

import (
	"maps"
	"sync"
	"time"
	"unicode/utf8"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	// The recent results are those of intervalCount intervals, without the incomplete latest one.
	intervalDuration = 2 * time.Second
	intervalCount    = int64(peerpb.ClientResultWindow/intervalDuration) + 1
	// maxOverloadedAccountCount bounds the accounts of one interval.
	maxOverloadedAccountCount = 16
)

// ClientResults counts how the calls to one cell ended for their callers. The zero value is empty.
type ClientResults struct {
	mutex     sync.Mutex
	totals    map[callpb.Result]uint64
	intervals [intervalCount]resultInterval
	// originTime starts interval 0.
	originTime time.Time
}

type resultInterval struct {
	index          int64
	counts         map[callpb.Result]uint64
	overloadCounts map[string]uint64
}

// AddReport counts the results that call carries.
func (c *ClientResults) AddReport(call *callpb.Call, now time.Time) {
	if len(call.Results) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	interval := c.getIntervalLocked(now)
	for result, count := range callpb.Results(call.Results).All() {
		c.totals[result] += count
		interval.counts[result] += count
		if result.Failure() == cellindexv1.Error_OVERLOADED {
			interval.addOverload(call.OverloadedAccount, count)
		}
	}
}

func (c *ClientResults) getIntervalLocked(now time.Time) *resultInterval {
	if c.totals == nil {
		c.totals, c.originTime = make(map[callpb.Result]uint64), now
	}
	index := int64(max(now.Sub(c.originTime), 0) / intervalDuration)
	interval := &c.intervals[index%intervalCount]
	if interval.counts == nil || interval.index < index {
		*interval = resultInterval{index, make(map[callpb.Result]uint64), make(map[string]uint64)}
	}
	return interval
}

func (i *resultInterval) addOverload(account string, count uint64) {
	hasCapacity := i.overloadCounts[account] > 0 || len(i.overloadCounts) < maxOverloadedAccountCount
	if hasCapacity && account != "" && len(account) <= callpb.MaxReportedAccountSize && utf8.ValidString(account) {
		i.overloadCounts[account] += count
	}
}

// CopyTotals returns the counts since the node started.
func (c *ClientResults) CopyTotals() map[callpb.Result]uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.totals)
}

// ReportRecent returns the counts of the last peerpb.ClientResultWindow, or nil if no client has reported.
func (c *ClientResults) ReportRecent() *peerpb.ClientResults {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.totals == nil {
		return nil
	}
	currentIndex := int64(time.Since(c.originTime) / intervalDuration)
	report := &peerpb.ClientResults{Counts: map[uint32]uint64{}, OverloadCounts: map[string]uint64{}}
	for _, interval := range c.intervals {
		if age := currentIndex - interval.index; age == 0 || age >= intervalCount {
			continue
		}
		for result, count := range interval.counts {
			report.Counts[uint32(result)] += count
		}
		for account, count := range interval.overloadCounts {
			report.OverloadCounts[account] += count
		}
	}
	return report
}
