// Package replicahost runs the replicas of one node. It opens them in a bounded order,
// routes their Raft messages and snapshots, contains their failures, and has
// their cells rebuild the ones that are lost. It knows no state machine, and
// never needs the control cell.
//
// A replica is in one of four states:
//
//	STARTING     replays its log, then waits for AdmitReplicas
//	RUNNING      votes and answers, once its restartGate is open
//	QUARANTINED  failed, and restarts from its files after a delay
//	SUSPECT      has corrupt or outdated files, and never runs again
//
// Its files are deleted only when a committed descriptor shows that the cell
// has removed it.
package replicahost

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/node/diskspace"
	"github.com/vokara/cellindex/internal/node/gossip"
	"github.com/vokara/cellindex/internal/node/replicadir"
	"github.com/vokara/cellindex/internal/node/witness"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
	"github.com/vokara/cellindex/internal/storage/shipping"
)

// Application is what one run of a replica executes.
type Application interface {
	replica.StateMachine
	// Serve is called once the replica may answer, and returns after ctx has
	// ended and only exports still use the store. Calls for one cell
	// never overlap.
	Serve(ctx context.Context, running *replica.Replica)
	// WaitForExports follows Serve, and returns once the application no longer uses the store.
	WaitForExports()
}

// Environment is what the host provides to an Application.
type Environment struct {
	Cell  routing.CellID
	Store *storage.Store
	// ArchiveStore keeps the current content of a store until an operator deletes it.
	ArchiveStore func(context.Context, *storage.Store) error
	// ExportsEnded is closed when exports must stop reading Store. For a removed replica, that
	// is only when the node stops or recovers the cell, so a removal interrupts no export.
	ExportsEnded <-chan struct{}
	// IsDiskFull reports whether the cell's majority depends on a voter that is within its disk reserve.
	IsDiskFull func() bool
	// IsAnyDiskFull reports whether any voter is within its disk reserve.
	IsAnyDiskFull func() bool
}

// Config configures a Host.
type Config struct {
	Self           routing.Node
	Directory      *datadir.Directory
	Engine         *storage.Engine
	Journal        *raftlog.Journal
	Maps           *mapstore.Store
	Fences         *fence.Store
	Disk           *diskspace.Monitor
	Peers          *gossip.PeerTable
	Dialer         transport.Dialer
	Pool           *transport.Pool
	Shipping       *shipping.Service
	NewApplication func(Environment) Application
	Logger         *slog.Logger
	Replicas       replica.NodeConfig
	// IsBusyWithHandshakes is that of the node's transport.Server.
	IsBusyWithHandshakes func() bool

	// Zero selects a default for each of the following.
	ScrubBytesPerSecond int64
	ScrubInterval       time.Duration
}

// Host is safe for concurrent use.
type Host struct {
	config    Config
	bootID    uint64
	network   *network
	snapshots *snapshotLimits
	scrubs    *scrubLimits
	ledger    *witness.Ledger
	// startMap is the routing map that Open found, or nil.
	startMap *routing.Map

	// ctx ends at Close, which then waits for goroutines.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// admitted ends at AdmitReplicas.
	admitted context.Context
	admitAll context.CancelFunc
	// recovered is closed when the stored replicas serve or the wait for them has timed out.
	recovered      chan struct{}
	voted          chan struct{}
	isShuttingDown atomic.Bool

	// directorySlot serializes the creation, recovery and deletion of replicas.
	directorySlot *semaphore.Weighted

	mutex sync.Mutex
	// replicas lists each cell's replicas by ascending sequence. Invariant: every
	// element but the last is suspect.
	replicas map[routing.CellID][]*hostedReplica
	// hostedIncarnations has, by cell, the highest incarnation of which this process has had a replica.
	hostedIncarnations map[routing.CellID]uint64
}

// Open reads the manifests of the stored replicas. It does not start them.
func Open(config Config) (*Host, error) {
	names, err := config.Directory.ListReplicas()
	if err != nil {
		return nil, err
	}
	h := &Host{
		config:        config,
		bootID:        rand.Uint64(),
		network:       newNetwork(config),
		snapshots:     newSnapshotLimits(config),
		scrubs:        newScrubLimits(config),
		startMap:      config.Maps.Current(),
		recovered:     make(chan struct{}),
		voted:         make(chan struct{}, 1),
		directorySlot: semaphore.NewWeighted(1),
		replicas:      map[routing.CellID][]*hostedReplica{},

		hostedIncarnations: map[routing.CellID]uint64{},
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.admitted, h.admitAll = context.WithCancel(context.Background())
	isJournalCopy := config.Journal.IsCopy()
	for _, name := range names {
		manifest, err := replicadir.ReadManifest(config.Directory, name, config.Directory.ReplicaPath(name))
		if err != nil {
			h.Close()
			return nil, err
		}
		stored := h.newHostedReplica(name, manifest)
		stored.isStored = true
		h.addReplica(stored)
		stored.clearStorageIDIfUnpublished()
		stored.compareStorageID(isJournalCopy)
	}
	return h, nil
}

// Start begins to replay the stored replicas in the background.
func (h *Host) Start() {
	h.StopFencedReplicas()
	stored := h.listReplicas()
	h.goroutines.Go(func() { h.config.Engine.MaintainBlockReserve(h.ctx) })
	h.goroutines.Go(func() { h.recoverStoredReplicas(stored) })
}

// CountReplicas includes the replicas that are not running.
func (h *Host) CountReplicas() int { return len(h.listReplicas()) }

// ListPeers returns the other nodes of the hosted cells, sorted by name. A node
// appears once for each address at which it may be.
func (h *Host) ListPeers() []routing.Node {
	var peers []routing.Node
	for _, r := range h.listReplicas() {
		peers = append(peers, r.listPeers()...)
	}
	return routing.SortAndCompactNodes(peers)
}

// TransferLeaderships hands every leadership to another node, and keeps the
// replicas from leading again. It returns when none leads or ctx ends.
func (h *Host) TransferLeaderships(ctx context.Context) {
	h.isShuttingDown.Store(true)
	var transfers sync.WaitGroup
	defer transfers.Wait()
	for _, r := range h.listReplicas() {
		running := r.getInstance()
		if running == nil || running.replica.Status().Role != peerpb.ReplicaStatus_LEADER {
			continue
		}
		transfers.Go(func() {
			if err := running.replica.TransferLeadership(ctx, 0); err != nil {
				r.logger.Warn("stopping without a leadership transfer", "error", err)
			}
		})
	}
}

// FindReplica returns the running replica of a cell, or nil.
func (h *Host) FindReplica(cell routing.CellID) *replica.Replica {
	if running := h.network.findInstance(cell); running != nil {
		return running.replica
	}
	return nil
}

// Close stops every replica. No other call may be in progress.
func (h *Host) Close() {
	h.cancel()
	h.network.mesh.Close()
	h.goroutines.Wait()
	h.snapshots.pool.Close()
}

// addReplica makes r the current replica of its cell, and its predecessor suspect unless the cell has removed it.
func (h *Host) addReplica(r *hostedReplica) {
	switch predecessor := h.findCurrentReplica(r.name.Cell); {
	case predecessor == nil:
	case predecessor.isOpenOnlyForExports():
		r.predecessorStopped = predecessor.released
	default:
		r.predecessorStopped = predecessor.stopped
		predecessor.markSuspectOrLog(&peerpb.Suspicion{Reason: "superseded by " + r.name.String()})
	}
	incarnation := r.getManifest().Cell.GetIncarnation()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.replicas[r.name.Cell] = append(h.replicas[r.name.Cell], r)
	// A manifest that is too damaged to name its incarnation belongs at least to the first.
	h.hostedIncarnations[r.name.Cell] = max(h.hostedIncarnations[r.name.Cell], incarnation, 1)
}

func (h *Host) getHostedIncarnation(cell routing.CellID) uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.hostedIncarnations[cell]
}

func (h *Host) forgetReplica(r *hostedReplica) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.replicas[r.name.Cell] = slices.DeleteFunc(h.replicas[r.name.Cell], func(listed *hostedReplica) bool {
		return listed == r
	})
}

func (r *hostedReplica) isListed() bool {
	return slices.Contains(r.host.listCellReplicas(r.name.Cell), r)
}

func (h *Host) listCellReplicas(cell routing.CellID) []*hostedReplica {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.replicas[cell])
}

func (h *Host) findCurrentReplica(cell routing.CellID) *hostedReplica {
	if listed := h.listCellReplicas(cell); len(listed) > 0 {
		return listed[len(listed)-1]
	}
	return nil
}

// listReplicas returns all replicas, sorted by cell and sequence.
func (h *Host) listReplicas() []*hostedReplica {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var all []*hostedReplica
	for _, listed := range h.replicas {
		all = append(all, listed...)
	}
	slices.SortStableFunc(all, func(a, b *hostedReplica) int { return cmp.Compare(a.name.Cell, b.name.Cell) })
	return all
}
