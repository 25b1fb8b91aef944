package cell

import (
	"context"
	"slices"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/replica"
)

const (
	// maxClockReadingAge is how long new mutations reuse a clockReading.
	maxClockReadingAge = time.Second
	clockQueryTimeout  = 2 * time.Second
	// If the bounds of a majority differ by over maxClockSpread, the other voters get clockTieBreakTimeout to answer.
	maxClockSpread       = time.Second
	clockTieBreakTimeout = 250 * time.Millisecond
)

// errNeedsClocks marks a mutation that must be evaluated again with a clockReading.
var errNeedsClocks = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, index.ErrNeedsClocks.Error())

var errClocksUnavailable = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE,
	"the call needs the wall clocks of a majority of the cell's voters, which did not answer")

// clockReading is the result of one query of the voters' clocks.
type clockReading struct {
	bounds index.MajorityTime
	// These are the leader's monotonic and wall time before the query.
	startTime   time.Time
	startWallMs int64
}

// getMajorityTime advances only the upper bound, so the leader's monotonic clock ends no retention.
func (r *clockReading) getMajorityTime() index.MajorityTime {
	current := r.bounds
	current.UpperMs += time.Since(r.startTime).Milliseconds()
	return current
}

// measureAge also uses the wall clock, because the monotonic one stands still while a machine is suspended.
func (r *clockReading) measureAge(wallTime time.Time) time.Duration {
	return max(time.Since(r.startTime), wallTime.Sub(time.UnixMilli(r.startWallMs)))
}

// voterClocks queries the wall clocks of the voters during one term, and only while mutations depend on them.
// It is safe for concurrent use.
type voterClocks struct {
	config     *Config
	term       context.Context
	getReplica func() *replica.Replica

	mutex      sync.Mutex
	latest     *clockReading
	isQuerying bool
	// waiters receive the result of the running query.
	waiters []func(*clockReading)
}

// getRecentReading returns nil if there is none. It renews a reading early, so that a steady load never waits.
func (c *voterClocks) getRecentReading() *clockReading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	age := maxClockReadingAge
	if c.latest != nil {
		age = c.latest.measureAge(c.config.WallClock())
	}
	if age >= maxClockReadingAge/2 {
		c.startQueryLocked()
	}
	if age >= maxClockReadingAge {
		return nil
	}
	return c.latest
}

// requestReading calls receive on another goroutine, with nil if no majority has answered.
func (c *voterClocks) requestReading(receive func(*clockReading)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiters = append(c.waiters, receive)
	c.startQueryLocked()
}

func (c *voterClocks) waitForReading() *clockReading {
	result := make(chan *clockReading, 1)
	c.requestReading(func(reading *clockReading) { result <- reading })
	return <-result
}

func (c *voterClocks) startQueryLocked() {
	if c.isQuerying {
		return
	}
	c.isQuerying = true
	go func() {
		reading := c.queryClocks()
		c.mutex.Lock()
		waiters := c.waiters
		c.latest, c.isQuerying, c.waiters = reading, false, nil
		c.mutex.Unlock()
		for _, receive := range waiters {
			receive(reading)
		}
	}()
}

// clockAnswer has a zero time if the node did not answer.
type clockAnswer struct {
	node string
	time time.Time
}

func (c *voterClocks) queryClocks() (result *clockReading) {
	ctx, cancel := context.WithTimeout(c.term, clockQueryTimeout)
	defer cancel()
	reading := clockReading{startTime: time.Now(), startWallMs: c.config.WallClock().UnixMilli()}
	voters := c.getReplica().Descriptor().ListVoters()
	answers := make(chan clockAnswer, len(voters))
	for _, voter := range voters {
		go func() {
			wallTime, err := c.config.ReadWallClock(ctx, voter)
			if err != nil {
				wallTime = time.Time{}
			}
			answers <- clockAnswer{voter.Node, wallTime}
		}()
	}
	timesByNode := map[string]int64{}
	for range voters {
		answer := <-answers
		if answer.time.IsZero() {
			continue
		}
		timesByNode[answer.node] = answer.time.UnixMilli()
		bounds, hasMajority := computeMajorityTime(voters, timesByNode)
		if !hasMajority {
			continue
		}
		reading.bounds, result = bounds, &reading
		if bounds.UpperMs-bounds.LowerMs <= maxClockSpread.Milliseconds() {
			break
		}
		defer time.AfterFunc(clockTieBreakTimeout, cancel).Stop()
	}
	reading.bounds.UpperMs = c.config.verifyUpperBound(reading.bounds, timesByNode)
	return result
}

// computeMajorityTime requires a majority in both halves of a joint configuration, as a commit does.
// One clock never suffices, not even after a recovery has left one voter.
func computeMajorityTime(voters []*peerpb.Member, timesByNode map[string]int64) (index.MajorityTime, bool) {
	var lowerBounds, upperBounds []int64
	for _, otherHalf := range []peerpb.Member_Role{peerpb.Member_INCOMING_VOTER, peerpb.Member_OUTGOING_VOTER} {
		var times []int64
		voterCount := 0
		for _, voter := range voters {
			if voter.Role == otherHalf {
				continue
			}
			voterCount++
			if timeMs, hasAnswered := timesByNode[voter.Node]; hasAnswered {
				times = append(times, timeMs)
			}
		}
		majoritySize := max(voterCount, peerpb.MinVoterCount)/2 + 1
		if len(times) < majoritySize {
			return index.MajorityTime{}, false
		}
		slices.Sort(times)
		lowerBounds = append(lowerBounds, times[len(times)-majoritySize])
		upperBounds = append(upperBounds, times[majoritySize-1])
	}
	return index.MajorityTime{LowerMs: slices.Min(lowerBounds), UpperMs: slices.Max(upperBounds)}, true
}

// GetMajorityTime implements index.VoterClocks.
func (m *mutation) GetMajorityTime() (index.MajorityTime, bool) {
	if m.clockReading == nil {
		if m.clockReading = m.leader.clocks.getRecentReading(); m.clockReading == nil {
			return index.MajorityTime{}, false
		}
	}
	return m.clockReading.getMajorityTime(), true
}

// IsReadingReused implements index.VoterClocks.
func (m *mutation) IsReadingReused() bool { return !m.hasOwnClockReading }

// submitWithClocks submits call again once it has a clockReading.
func (call *Call) submitWithClocks() {
	call.Completer.SuspendCall()
	call.leader.clocks.requestReading(func(reading *clockReading) {
		if reading == nil {
			call.fail(errClocksUnavailable)
			return
		}
		call.clockReading, call.hasOwnClockReading = reading, true
		call.cell.Submit(call)
	})
}
