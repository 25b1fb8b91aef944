package raftlog

import "time"

// Urgency says whether anything waits for a commit.
type Urgency int

const (
	// Urgent commits start as soon as the running one has ended.
	Urgent Urgency = iota
	// Deferrable commits wait up to maxDeferral for an urgent one, whose sync they share.
	Deferrable
)

const (
	// maxDeferral is about one round trip between zones. See journal/log-journal.md.
	maxDeferral = 2 * time.Millisecond
	// A commit is deferred only if another writer has requested one within activityWindow.
	activityWindow = 10 * time.Millisecond
)

// deferralState decides when the waiting writers get their commit.
type deferralState struct {
	// dueTime is the earliest of their deadlines.
	dueTime time.Time
	// lastWriter made the last request, at lastTime. Any other writer made its last one at otherTime.
	lastWriter          JournalWriter
	lastTime, otherTime time.Time
}

// addRequest sets dueTime for the first waiting writer, and never postpones it for another.
func (d *deferralState) addRequest(writer JournalWriter, urgency Urgency, isFirst bool) {
	now := time.Now()
	if writer != d.lastWriter {
		d.lastWriter, d.otherTime = writer, d.lastTime
	}
	d.lastTime = now
	deadline := now
	if urgency == Deferrable && now.Sub(d.otherTime) < activityWindow {
		deadline = now.Add(maxDeferral)
	}
	if isFirst || deadline.Before(d.dueTime) {
		d.dueTime = deadline
	}
}

// isCommitDueLocked starts the timer if the waiting writers are deferred.
func (j *Journal) isCommitDueLocked() bool {
	if len(j.snapshotQueue) > 0 && j.isAvailable {
		return true
	}
	if len(j.writers) == 0 {
		return false
	}
	delay := time.Until(j.deferral.dueTime)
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
