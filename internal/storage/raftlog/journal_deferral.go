package raftlog

import (
	"slices"
	"time"
)

// Urgency says whether anything waits for a commit.
type Urgency int

const (
	// Urgent commits start as soon as the running one has ended.
	Urgent Urgency = iota
	// Deferrable commits wait up to maxDeferral for an urgent one, whose sync they share.
	Deferrable
	// Unawaited commits, on which no call depends, wait up to maxUnawaitedDeferral.
	Unawaited
)

const (
	// maxDeferral is about one round trip between zones. See journal/log-journal.md.
	maxDeferral = 2 * time.Millisecond
	// maxUnawaitedDeferral leaves time for the sync before a leader reports its own log as lagging, after 10 ms.
	maxUnawaitedDeferral = 6 * time.Millisecond
	// A commit is deferred only if another writer has requested one within activityWindow.
	activityWindow = 10 * time.Millisecond
)

// commitRequest is the request of a writer that waits for the next commit.
type commitRequest struct {
	writer JournalWriter
	// Invariant: deadline is at most latestDeadline, which never changes.
	deadline, latestDeadline time.Time
}

func (r *commitRequest) setUrgency(urgency Urgency, now time.Time) {
	switch r.deadline = r.latestDeadline; {
	case urgency == Urgent:
		r.deadline = now
	case urgency == Deferrable && r.deadline.Sub(now) > maxDeferral:
		r.deadline = now.Add(maxDeferral)
	}
}

// deferralState decides when the waiting writers get their commit.
type deferralState struct {
	requests []commitRequest
	// lastWriter made the last request, at lastTime. Any other writer made its last one at otherTime.
	lastWriter          JournalWriter
	lastTime, otherTime time.Time
}

func (d *deferralState) addRequest(writer JournalWriter, urgency Urgency) {
	now := time.Now()
	if writer != d.lastWriter {
		d.lastWriter, d.otherTime = writer, d.lastTime
	}
	d.lastTime = now
	request := commitRequest{writer: writer, latestDeadline: now}
	if now.Sub(d.otherTime) < activityWindow {
		request.latestDeadline = now.Add(maxUnawaitedDeferral)
	}
	request.setUrgency(urgency, now)
	d.requests = append(d.requests, request)
}

// takeWriters removes all requests, and appends their writers to writers.
func (d *deferralState) takeWriters(writers []JournalWriter) []JournalWriter {
	for _, request := range d.requests {
		writers = append(writers, request.writer)
	}
	clear(d.requests)
	d.requests = d.requests[:0]
	return writers
}

// ChangeUrgency replaces the urgency of a RequestCommit. It does nothing once that commit has begun.
func (l *Log) ChangeUrgency(writer JournalWriter, urgency Urgency) {
	j := l.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	index := slices.IndexFunc(j.deferral.requests, func(r commitRequest) bool { return r.writer == writer })
	if index >= 0 {
		j.deferral.requests[index].setUrgency(urgency, time.Now())
		j.scheduleLocked()
	}
}

// isCommitDueLocked starts the timer if the waiting writers are deferred.
func (j *Journal) isCommitDueLocked() bool {
	if len(j.snapshotQueue) > 0 && j.isAvailable {
		return true
	}
	if len(j.deferral.requests) == 0 {
		return false
	}
	first := slices.MinFunc(j.deferral.requests, func(a, b commitRequest) int { return a.deadline.Compare(b.deadline) })
	delay := time.Until(first.deadline)
	if delay > 0 && j.isAvailable {
		j.timer.Reset(delay)
		return false
	}
	return true
}

func (j *Journal) endDeferral() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.scheduleLocked()
}
