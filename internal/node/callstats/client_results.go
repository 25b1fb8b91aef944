package callstats

import (
	"maps"
	"sync"
	"sync/atomic"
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
	// pendingCapacity is the number of results that share the cache misses of the maps.
	pendingCapacity = 64
)

// ClientResults counts how the calls to one cell ended for their callers. The zero value is empty.
type ClientResults struct {
	// overloadedCount is the total of the calls that have failed with OVERLOADED.
	overloadedCount atomic.Uint64

	mutex  sync.Mutex
	totals map[callpb.Result]uint64
	// originTime starts interval 0.
	originTime time.Time
	// pending holds results of the interval pendingIndex that the maps do not count yet.
	pending      callpb.Results
	pendingIndex int64
	intervals    [intervalCount]resultInterval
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
	if c.totals == nil {
		c.totals, c.originTime = make(map[callpb.Result]uint64), now
	}
	index := int64(max(now.Sub(c.originTime), 0) / intervalDuration)
	if index != c.pendingIndex || len(c.pending)+len(call.Results) > pendingCapacity {
		c.countPendingLocked()
		c.pendingIndex = index
	}
	if call.OverloadedAccount != "" || len(call.Results) > pendingCapacity {
		c.countResultsLocked(call.Results, index, call.OverloadedAccount)
	} else {
		c.pending = append(c.pending, call.Results...)
	}
}

func (c *ClientResults) countPendingLocked() {
	if len(c.pending) > 0 {
		c.countResultsLocked(c.pending, c.pendingIndex, "")
		c.pending = c.pending[:0]
	}
}

func (c *ClientResults) countResultsLocked(results callpb.Results, index int64, overloadedAccount string) {
	interval := &c.intervals[index%intervalCount]
	if interval.counts == nil || interval.index < index {
		*interval = resultInterval{index, make(map[callpb.Result]uint64), make(map[string]uint64)}
	}
	for result, count := range results.All() {
		c.totals[result] += count
		interval.counts[result] += count
		if result.Failure() == cellindexv1.Error_OVERLOADED {
			c.overloadedCount.Add(count)
			interval.addOverload(overloadedAccount, count)
		}
	}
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
	c.countPendingLocked()
	return maps.Clone(c.totals)
}

// ReportRecent returns the counts of the last peerpb.ClientResultWindow, or nil if no client has reported.
func (c *ClientResults) ReportRecent() *peerpb.ClientResults {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.totals == nil {
		return nil
	}
	c.countPendingLocked()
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
