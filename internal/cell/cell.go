package cell

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// Config holds the dependencies of a Cell.
type Config struct {
	ID    routing.CellID
	Store *storage.Store
	// ArchiveStore, if set, keeps the current content of a store until an operator deletes it.
	ArchiveStore func(context.Context, *storage.Store) error
	// ExportsEnded interrupts running exports, which outlast the replica until WaitForExports.
	ExportsEnded <-chan struct{}
	// IsDiskFull makes the cell refuse new data. It must not block.
	IsDiskFull func() bool
	// IsAnyDiskFull makes it refuse tables, which would use up the reserve of a disk within seconds.
	IsAnyDiskFull func() bool
	// WallClock supplies displayed times and the floor of new IDs. It orders nothing.
	WallClock func() time.Time
	// ReadWallClock returns the WallClock of a member's node. Only Object Lock and not_before_ms use it.
	ReadWallClock func(context.Context, *peerpb.Member) (time.Time, error)
	// PeerClocks may be nil.
	PeerClocks PeerClocks
	// PeriodicEntries is shared by the cells of a node. Nil means no limit.
	PeriodicEntries *EntryLimiter
	// ExchangeBucketState calls Partitions.ExchangeBucketState of the leader that owns a position in another cell.
	// It may be nil if the region has one cell.
	ExchangeBucketState ExchangeFunc
	// GetRoutingMap lets those calls run in parallel. It may be nil, and may return nil or an outdated map.
	GetRoutingMap func() *routing.Map
	// Lead, if set, runs for each term in which the replica leads. It must
	// return, and stop using leader, once ctx ends.
	Lead func(ctx context.Context, leader *Leader)
}

// Cell is one replica of a data cell. It implements replica.StateMachine. Its
// other methods are safe for concurrent use.
type Cell struct {
	config Config
	// replica is nil until Serve is called.
	replica atomic.Pointer[replica.Replica]
	// leader is set from BeginTerm to EndTerm. termStarted signals each new one.
	leader      atomic.Pointer[Leader]
	termStarted chan struct{}
	// storeUsers is read-locked while Submit reads the store. Serve locks it for good.
	storeUsers sync.RWMutex
	// exportUsers is the same for exports, and WaitForExports.
	exportUsers sync.RWMutex

	// ownership is the state that a read outside of a leadership has parsed last.
	ownership atomic.Pointer[parsedOwnership]
	exchanges readExchanges
	// isLoadingTerm is set during BeginTerm, for which every write of the cell waits.
	// Reads would take most of a slow disk from it.
	isLoadingTerm atomic.Bool
	reader        index.Reader
	prefetcher    index.Prefetcher
	scans         *scanQueue
	counters      counters
}

// New returns the state machine for one run of a replica.
func New(config Config) *Cell {
	return &Cell{config: config, termStarted: make(chan struct{}, 1), scans: newScanQueue()}
}

// Serve lets the cell answer calls through running, until ctx ends. When it
// returns, only exports still use the store.
func (c *Cell) Serve(ctx context.Context, running *replica.Replica) {
	c.replica.Store(running)
	defer c.storeUsers.Lock()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.termStarted:
			if leader := c.leader.Load(); leader != nil {
				leader.runTasks(ctx)
			}
		}
	}
}

// TermState returns the replica's view of who leads. It does not block.
func (c *Cell) TermState() *replica.TermState {
	if running := c.replica.Load(); running != nil {
		return running.TermState()
	}
	return &replica.TermState{}
}

// ReportLeaderFault passes the report to the replica. It does not block.
func (c *Cell) ReportLeaderFault(fault replica.LeaderFault) {
	if running := c.replica.Load(); running != nil {
		running.ReportLeaderFault(fault)
	}
}

// Restore implements replica.StateMachine. A follower keeps no state in memory.
func (c *Cell) Restore(kv.Reader) error { return nil }

// Applied implements replica.StateMachine. A leader learns of applied entries
// from the completion of its commands.
func (c *Cell) Applied(uint64, kv.Batch) error { return nil }

// BeginTerm implements replica.StateMachine.
func (c *Cell) BeginTerm(reader kv.Reader) error {
	c.isLoadingTerm.Store(true)
	defer c.isLoadingTerm.Store(false)
	leader, err := loadLeader(c, reader)
	if err != nil {
		return err
	}
	c.leader.Store(leader)
	select {
	case c.termStarted <- struct{}{}:
	default:
	}
	return nil
}

// EndTerm implements replica.StateMachine.
func (c *Cell) EndTerm() { c.leader.Swap(nil).endTerm() }

// FinishBatch implements replica.StateMachine.
func (c *Cell) FinishBatch(transaction kv.Transaction) error {
	return c.leader.Load().finishEntry(transaction)
}

// DeferredSize implements replica.StateMachine. It omits the journal of moves,
// which at most doubles an entry.
func (c *Cell) DeferredSize() int {
	entry := &c.leader.Load().entry
	return entry.evaluator.DeferredSize() + entry.results.DeferredSize()
}
