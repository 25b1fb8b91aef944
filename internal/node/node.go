// Package node assembles a node process: one listener, the host with its
// replicas, and the services for clients, peers and operators.
//
// The file system, network and wall clock are injected through Config, so a
// whole region can run in one test process under simulated faults.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/move"
	"github.com/vokara/cellindex/internal/control"
	controlbackup "github.com/vokara/cellindex/internal/control/backup"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/node/callserver"
	"github.com/vokara/cellindex/internal/node/callstats"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/node/diskspace"
	"github.com/vokara/cellindex/internal/node/gossip"
	"github.com/vokara/cellindex/internal/node/replicadir"
	"github.com/vokara/cellindex/internal/node/replicahost"
	"github.com/vokara/cellindex/internal/node/resources"
	"github.com/vokara/cellindex/internal/node/termstart"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/indexservice"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/versioncheck"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/crashlog"
	"github.com/vokara/cellindex/internal/storage/directio"
	"github.com/vokara/cellindex/internal/storage/raftlog"
	"github.com/vokara/cellindex/internal/storage/shipping"
)

// redirectPeriod lets clients learn the new leaders from this node's replies
// before it closes their connections.
const redirectPeriod = 100 * time.Millisecond

// Node is a running node.
type Node struct {
	config    Config
	self      routing.Node
	startTime time.Time

	loop       *scheduling.Loop
	logWrites  *directio.Queue
	directory  *datadir.Directory
	journal    *raftlog.Journal
	maps       *mapstore.Store
	fences     *fence.Store
	dialer     transport.Dialer
	pool       *transport.Pool
	caller     *peer.Caller
	status     *status.Service
	server     *transport.Server
	engine     *storage.Engine
	shipping   *shipping.Service
	host       *replicahost.Host
	gossip     *gossip.Agent
	peerClocks *gossip.PeerClocks
	calls      *callserver.Server
	unary      *indexservice.AdmissionQueue
	callStats  *callstats.NodeStats
	delay      scheduling.DelayMeter
	budget     *scheduling.Budget
	control    *control.Controller
	moves      *move.Service
	backups    backupServices
	mapBackup  controlbackup.MapBackup

	disk        *diskspace.Monitor
	termStarts  *termstart.Store
	hostService hostService
	// periodicEntries is shared by the data cells.
	periodicEntries *cell.EntryLimiter
	// cells holds the data cells whose replicas may answer.
	cells concurrent.Map[routing.CellID, *cell.Cell]

	// Close cancels ctx, stops the server, waits for goroutines, and then runs
	// closers in reverse order.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closers    []func() error
	closeOnce  sync.Once
}

// Start opens the data directory and returns once the node listens. Its replicas
// start in the background.
func Start(config Config) (*Node, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	n := &Node{config: config.withDefaults(), startTime: time.Now(), periodicEntries: cell.NewEntryLimiter()}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	for _, step := range []func() error{
		n.openLoop,
		n.openDirectory,
		n.upgradeDirectory,
		n.openNetwork,
		n.openHost,
		n.registerServices,
		n.openBackups,
		n.serveHTTP,
	} {
		if err := step(); err != nil {
			return nil, errors.Join(err, n.Close())
		}
	}
	n.host.Start()
	n.runInBackground(n.disk.Run)
	n.reserveDescriptors()
	n.runInBackground(n.keepDescriptorsReserved)
	n.server.Serve()
	n.runInBackground(n.gossip.Run)
	n.runInBackground(n.bindOnFirstMap)
	seeds := control.Seeds{Addresses: n.config.JoinAddresses, RegionID: n.config.RegionID}
	n.runInBackground(func(ctx context.Context) { n.control.KeepRegistered(ctx, n.self, seeds) })
	n.config.Logger.Info(
		"node started",
		"address", n.self.Address,
		"rack", n.self.Rack,
		"zone", n.self.Zone,
		"region", n.directory.RegionID(),
		"cache_size_bytes", n.config.CacheSizeBytes,
	)
	return n, nil
}

// Address returns the address at which peers and clients reach the node.
func (n *Node) Address() string { return n.self.Address }

// Shutdown transfers the node's leaderships, for as long as ctx allows, and closes it.
func (n *Node) Shutdown(ctx context.Context) error {
	n.host.TransferLeaderships(ctx)
	concurrent.Sleep(ctx, redirectPeriod)
	closeErr := n.Close()
	return errors.Join(closeErr, replicadir.CheckLogsAreComplete(n.directory, n.journal))
}

// Close stops the node without transferring leaderships. It is idempotent.
func (n *Node) Close() (err error) {
	n.closeOnce.Do(func() {
		n.cancel()
		if n.server != nil {
			n.server.Stop()
		}
		n.goroutines.Wait()
		for _, closeResource := range slices.Backward(n.closers) {
			err = errors.Join(err, closeResource())
		}
	})
	return err
}

func (n *Node) runInBackground(task func(context.Context)) {
	n.goroutines.Go(func() { task(n.ctx) })
}

func (n *Node) closeOnExit(resource io.Closer) { n.closers = append(n.closers, resource.Close) }

func (n *Node) runOnExit(release func()) {
	n.closers = append(n.closers, func() error {
		release()
		return nil
	})
}

func (n *Node) openLoop() (err error) {
	if n.loop, err = transport.NewLoop(n.config.Network); err != nil {
		return err
	}
	n.runOnExit(n.loop.Close)
	if n.logWrites, err = directio.NewQueue(n.loop); err == nil {
		n.runOnExit(n.logWrites.Close)
	} else if n.loop.CanWatch() {
		n.config.Logger.Warn("asynchronous I/O is unavailable, so each log write occupies a thread", "error", err)
	}
	return nil
}

func (n *Node) openDirectory() (err error) {
	if n.directory, err = datadir.Open(n.config.FS, n.config.DataDirectory, n.config.Name); err != nil {
		return err
	}
	n.closeOnExit(n.directory)
	if err := n.directory.RequireRegion(n.config.RegionID); err != nil {
		return err
	}
	n.maps = mapstore.Open(mapstore.Config{
		File:             atomicfile.ChecksummedFile{FS: n.config.FS, Path: n.directory.Path("routing-map")},
		ForeignNodesFile: atomicfile.ChecksummedFile{FS: n.config.FS, Path: n.directory.Path("foreign-nodes")},
		NodeName:         n.config.Name,
		Logger:           n.config.Logger,
	})
	n.fences = fence.Open(fence.Config{
		File:    atomicfile.ChecksummedFile{FS: n.config.FS, Path: n.directory.Path("fences")},
		Logger:  n.config.Logger,
		OnRaise: func() { n.host.StopFencedReplicas() },
	})
	if routingMap := n.maps.Current(); routingMap != nil {
		return n.directory.BindRegion(n.ctx, routingMap.RegionID())
	}
	return nil
}

// bindOnFirstMap binds a node that joins a region by fetching its map.
func (n *Node) bindOnFirstMap(ctx context.Context) {
	if routingMap, replaced := n.maps.Watch(); routingMap == nil {
		if err := concurrent.WaitForClose(ctx, replaced); err != nil {
			return
		}
	}
	if err := n.directory.BindRegion(ctx, n.maps.Current().RegionID()); err != nil {
		n.config.Logger.Error("failed to bind the data directory to the region", "error", err)
	}
}

func (n *Node) openNetwork() error {
	auditOutput, err := n.openAuditOutput()
	if err != nil {
		return fmt.Errorf("open audit log: %w", err)
	}
	n.unary = indexservice.NewAdmissionQueue()
	n.server, err = transport.Listen(transport.ServerConfig{
		Loop:    n.loop,
		Network: n.config.Network,
		Address: n.config.ListenAddress,
		TLS:     n.config.Credentials.ServerConfig("h2"),
		GRPCOptions: slices.Concat(
			security.ServerOptions(security.NewAuditLog(auditOutput), n.unary.CheckHeaders),
			indexservice.GRPCOptions(),
			n.newDuplicateFilters(),
		),
	})
	if err != nil {
		return err
	}
	n.server.GRPC().Limiter.FitHeap(n.config.HeapBytes)
	n.self = routing.Node{
		Name:    n.config.Name,
		Rack:    n.config.Rack,
		Zone:    n.config.Zone,
		Address: cmp.Or(n.config.AdvertiseAddress, n.server.Address()),
	}
	n.dialer = transport.Dialer{Network: n.config.Network, TLS: n.config.Credentials.ClientConfig, Loop: n.loop}
	n.dialer.GRPCOptions = append(n.dialer.GRPCOptions, gossip.IdentifyCaller(n.self), n.fences.NewDialOption())
	if intercept := n.config.InterceptCall; intercept != nil {
		n.dialer.GRPCOptions = append(n.dialer.GRPCOptions, grpc.WithChainUnaryInterceptor(intercept))
	}
	n.dialer = versioncheck.WrapDialer(n.dialer, n.config.Logger)
	n.pool = transport.NewPool(n.dialer)
	n.runOnExit(n.pool.Close)
	n.caller = peer.NewCaller(n.pool)
	slowLinks := peer.NewSlowLinkMeter(n.pool)
	n.runOnExit(slowLinks.Close)
	n.status = &status.Service{NodeName: n.self.Name, Maps: n.maps, Pool: n.pool, SlowLinks: slowLinks}
	n.control = control.New(control.Config{
		Maps: n.maps, Fences: n.fences, Pool: n.pool, Logger: n.config.Logger, WallClock: n.config.WallClock,
	})
	return nil
}

// openCrashLog returns nil if crashes are not recorded.
func (n *Node) openCrashLog() *crashlog.Log {
	if !n.config.OwnsProcess {
		return nil
	}
	crashes, err := crashlog.Open(n.directory.Path("crash.log"))
	if err != nil {
		n.config.Logger.Warn("failed to open the crash log", "error", err)
		return nil
	}
	n.closeOnExit(crashes)
	return crashes
}

func (n *Node) openHost() (err error) {
	processDelay, diskReads := &n.delay, &scheduling.DiskMeter{}
	n.runInBackground(processDelay.Run)
	n.callStats = callstats.NewNode(callstats.Config{
		GetMap: n.maps.Current, ProcessDelay: processDelay, Logger: n.config.Logger,
	})
	n.runInBackground(n.callStats.LogSlowCalls)
	callMeter := n.callStats.NewExcessDelayMeter()
	n.budget = scheduling.NewBudget(scheduling.BudgetConfig{
		Loop: n.loop, MeasureExcessDelay: callMeter.MeasureExcessDelay,
		MeasureFailedFraction: callMeter.MeasureFailedFraction,
	})
	n.engine = storage.NewEngine(storage.EngineConfig{
		Budget:    n.budget,
		Loop:      n.loop,
		Disk:      diskReads,
		FS:        n.config.FS,
		CacheSize: n.config.CacheSizeBytes,
		Crashes:   n.openCrashLog(),
		Logger:    n.config.Logger,
	})
	n.runOnExit(n.engine.Close)
	if n.config.OwnsProcess && n.config.HeapBytes > 0 {
		budget := resources.MemoryBudget{HeapBytes: n.config.HeapBytes}
		n.runInBackground(func(ctx context.Context) { budget.BalanceHeapAndCaches(ctx, n.engine.ShrinkBlockCache) })
	}
	n.disk = diskspace.NewMonitor(n.directory, n.config.DiskReserveBytes, n.config.Logger)
	peers := gossip.NewPeerTable()
	n.peerClocks = &peers.Clocks
	n.shipping = shipping.NewService(shipping.Config{
		FS: n.config.FS, Dialer: n.dialer, BytesPerSecond: n.config.SnapshotBytesPerSecond, Budget: n.budget,
	})
	n.runOnExit(n.shipping.Close)
	shared := replica.NodeConfig{
		Loop:           n.loop,
		Ticker:         replica.NewTicker(n.loop),
		LogWrites:      n.logWrites,
		ProcessDelay:   processDelay,
		Congestion:     &scheduling.CongestionMeter{},
		Disk:           diskReads,
		ObserveLogSync: n.callStats.RecordLogSync,

		HasOtherHotReplica: func(id routing.CellID) bool { return n.calls.HasOtherHotReplica(id) },
		GetQueueDelay:      func(id routing.CellID) time.Duration { return n.calls.GetQueueDelay(id) },
	}
	shared.Ticker.BeforeTick = n.config.BeforeTick
	n.journal = replicadir.OpenJournal(n.directory, n.loop, n.logWrites, n.config.Logger)
	n.closeOnExit(n.journal)
	n.host, err = replicahost.Open(replicahost.Config{
		Replicas:            shared,
		Self:                n.self,
		Directory:           n.directory,
		Engine:              n.engine,
		Journal:             n.journal,
		Maps:                n.maps,
		Fences:              n.fences,
		Disk:                n.disk,
		Peers:               peers,
		Dialer:              n.dialer,
		Pool:                n.pool,
		Shipping:            n.shipping,
		NewApplication:      n.newApplication,
		Logger:              n.config.Logger,
		ScrubBytesPerSecond: n.config.ScrubBytesPerSecond,
		ScrubInterval:       n.config.ScrubInterval,

		IsBusyWithHandshakes: n.server.IsBusyWithHandshakes,
	})
	if err != nil {
		return err
	}
	n.runOnExit(n.host.Close)
	n.openHostService(peers)
	n.gossip, err = gossip.Open(gossip.Config{
		Self:          n.self,
		Directory:     n.directory,
		Host:          n.host,
		Maps:          n.maps,
		Fences:        n.fences,
		Pool:          n.pool,
		Logger:        n.config.Logger,
		Peers:         peers,
		WallClock:     n.config.WallClock,
		SeedAddresses: n.config.JoinAddresses,

		ReportSlowCall: n.status.SlowLinks.ReportSlowCall,
	})
	if err != nil {
		return err
	}
	n.closeOnExit(n.gossip)
	return nil
}
