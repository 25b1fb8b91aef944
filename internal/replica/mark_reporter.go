package replica

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

// markReportInterval is the minimum time between two reports, and how long an active voter may lag without one.
const markReportInterval = 10 * time.Millisecond

// markReporter reports which voters have synced a committed entry that another voter lacks.
// Without that entry, one of them and the lagging voter could form a majority. Nothing waits for a report.
type markReporter struct {
	executor *executor
	local    *localState
	raft     *raftNode
	log      *logView
	role     *role
	// report may be nil.
	report func([]*peerpb.LogMark)

	// reportedIndex is the commit index of the last report.
	reportedIndex uint64
	// awaitedIndex is the entry that timer checks after markReportInterval, or 0.
	awaitedIndex uint64
	timer        *scheduling.Timer
}

// reportIfNeeded reports at once if a voter is inactive, and otherwise if one still lags after markReportInterval.
func (m *markReporter) reportIfNeeded() {
	if m.awaitedIndex > m.reportedIndex && !m.needsReport(m.awaitedIndex) {
		m.awaitedIndex = 0
		m.timer.Stop()
	}
	index := m.raft.commitIndex()
	if m.report == nil || m.awaitedIndex != 0 || !m.needsReport(index) {
		return
	}
	peers := &m.role.leading.peers
	if slices.ContainsFunc(peers.otherVoters, func(voter *peer) bool { return !peers.isActive(voter) }) {
		m.reportMarks()
	}
	if m.timer == nil {
		m.timer = m.executor.loop.NewTimer(func() { m.executor.runEvent(m.finishInterval) })
	}
	m.awaitedIndex = index
	m.timer.Reset(markReportInterval)
}

func (m *markReporter) finishInterval() {
	if m.needsReport(m.awaitedIndex) {
		m.reportMarks()
	}
	m.awaitedIndex = 0
}

// needsReport reports whether this replica leads, and a voter lacks the entry at index, which no report has covered.
func (m *markReporter) needsReport(index uint64) bool {
	lead := m.role.leading
	if lead == nil || index <= m.reportedIndex {
		return false
	}
	return m.log.lastIndex < index ||
		slices.ContainsFunc(lead.peers.otherVoters, func(voter *peer) bool { return voter.matchIndex < index })
}

// reportMarks names only committed entries, because a later leader can discard any other.
func (m *markReporter) reportMarks() {
	m.reportedIndex = m.raft.commitIndex()
	lead, incarnation := m.role.leading, m.local.descriptor.Load().Incarnation
	newMark := func(replicaID, syncedIndex uint64) *peerpb.LogMark {
		index := min(syncedIndex, m.reportedIndex)
		mark := &peerpb.LogMark{Incarnation: incarnation, ReplicaId: replicaID, Index: index}
		if term, err := m.log.Term(index); err == nil {
			mark.Term = term
		} else if lead.serving && index >= lead.servingIndex {
			mark.Term = lead.term
		}
		return mark
	}
	marks := []*peerpb.LogMark{newMark(m.local.id, m.log.lastIndex)}
	for _, voter := range lead.peers.otherVoters {
		marks = append(marks, newMark(voter.id, voter.matchIndex))
	}
	m.report(marks)
}
