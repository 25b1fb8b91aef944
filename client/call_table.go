package client

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// callTable holds the calls of a session, each with the time at which a tick must
// next check it. Unlike in a heap, adding and removing take constant time, which is
// all that most calls need. A search reads only the table and the calls that are due.
type callTable struct {
	// Invariant: entries[c.tableIndex].call == c.
	entries []callEntry
	// earliestDueTime is at most the dueTime of every entry.
	earliestDueTime time.Duration
	// publishedLength is the part of Client.callCount that stands for entries. It is 0 without Config.MaxCalls.
	publishedLength int
}

type callEntry struct {
	call    *call
	dueTime time.Duration
}

func (t *callTable) len() int { return len(t.entries) }

func (t *callTable) add(c *call) {
	if len(t.entries) == 0 {
		t.earliestDueTime = math.MaxInt64 // The time of an ended call would cause a tick at once.
	}
	c.tableIndex = len(t.entries)
	t.entries = append(t.entries, callEntry{c, math.MaxInt64})
}

func (t *callTable) remove(c *call) {
	lastIndex := len(t.entries) - 1
	last := t.entries[lastIndex]
	t.entries[c.tableIndex], last.call.tableIndex = last, c.tableIndex
	t.entries = slices.Delete(t.entries, lastIndex, lastIndex+1)
}

func (t *callTable) setDueTime(c *call, dueTime time.Duration) {
	t.entries[c.tableIndex].dueTime = dueTime
	t.earliestDueTime = min(t.earliestDueTime, dueTime)
}

// advanceDueTimes makes each call due no later than its result of getDueTime.
func (t *callTable) advanceDueTimes(getDueTime func(*call) time.Duration) {
	for _, entry := range t.entries {
		t.setDueTime(entry.call, min(entry.dueTime, getDueTime(entry.call)))
	}
}

// listDue returns the calls that are due at now, oldest first. The caller must
// remove each or set its next due time.
func (t *callTable) listDue(now time.Duration) (due []*call) {
	if now < t.earliestDueTime {
		return nil
	}
	earliest := time.Duration(math.MaxInt64)
	for _, entry := range t.entries {
		if entry.dueTime <= now {
			due = append(due, entry.call)
		} else {
			earliest = min(earliest, entry.dueTime)
		}
	}
	t.earliestDueTime = earliest
	slices.SortFunc(due, func(a, b *call) int { return cmp.Compare(a.startTime, b.startTime) })
	return due
}
