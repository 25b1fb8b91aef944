// Package callstats records where the calls of a node spend their time, and what
// clients report about them.
//
// Recording never blocks or performs I/O. Memory is proportional to the node's cells,
// whatever the number of clients and accounts. All types are safe for concurrent use.
package callstats

import (
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

// Config configures a Node.
type Config struct {
	// GetMap returns nil until the node is part of a region.
	GetMap func() *routing.Map
	// ProcessDelay may be nil.
	ProcessDelay *scheduling.DelayMeter
	Logger       *slog.Logger
}

// NodeStats holds the statistics of one node.
type NodeStats struct {
	config    Config
	cells     concurrent.Map[routing.CellID, *CellStats]
	slowCalls slowCallLog

	// mutex guards unreachableNodes and serializes additions to cells.
	mutex sync.Mutex
	// unreachableNodes holds the latest reports about each node, oldest first.
	unreachableNodes map[string][]clientReport
}

// NewNode returns empty statistics.
func NewNode(config Config) *NodeStats {
	return &NodeStats{config: config, unreachableNodes: map[string][]clientReport{}}
}

// GetCell returns the statistics of a cell, which outlast its replica.
func (n *NodeStats) GetCell(id routing.CellID) *CellStats {
	if cell := n.cells.Load(id); cell != nil {
		return cell
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.cells.Load(id) == nil {
		n.cells.Store(id, &CellStats{id: id, node: n})
	}
	return n.cells.Load(id)
}

// Cells yields every cell that GetCell has returned.
func (n *NodeStats) Cells() iter.Seq2[routing.CellID, *CellStats] { return n.cells.All() }

// ProcessDelay returns how late the process has recently reacted to events.
func (n *NodeStats) ProcessDelay() time.Duration { return n.config.ProcessDelay.Delay() }

// RecordLogSync counts one sync of a cell's Raft log.
func (n *NodeStats) RecordLogSync(id routing.CellID, duration time.Duration) {
	cell := n.GetCell(id)
	cell.LogSync.Add(duration)
	cell.lastLogSync.Store(int64(duration))
}

// Report returns what the status of the region needs.
func (n *NodeStats) Report() *peerpb.CallReport {
	report := &peerpb.CallReport{
		ClientResults:           map[uint32]*peerpb.ClientResults{},
		UnreachableNodes:        n.listUnreachableNodes(),
		ProcessDelayNanoseconds: int64(n.ProcessDelay()),
	}
	var logSyncs []int64
	for id, cell := range n.Cells() {
		logSyncs = append(logSyncs, cell.lastLogSync.Load())
		if results := cell.Clients.ReportRecent(); len(results.GetCounts()) > 0 {
			report.ClientResults[uint32(id)] = results
		}
	}
	if len(logSyncs) > 0 {
		slices.Sort(logSyncs)
		report.LogSyncNanoseconds = logSyncs[len(logSyncs)/2]
	}
	return report
}
