// Package callserver serves the data calls that arrive at a node.
//
// It decodes calls from client streams, authorizes and validates them, passes
// them through admission to their cells, and sends the replies.
// A Server is safe for concurrent use.
package callserver

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/node/admission"
	"github.com/vokara/cellindex/internal/node/callstats"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// CellReplica is the node's replica of a data cell. *cell.Cell implements it.
type CellReplica interface {
	// RecordArrival must not block; see cell.Cell.
	RecordArrival(*cell.Call)
	// Submit starts calls. It may block on the replica's disk.
	Submit(calls ...*cell.Call)
	// TermState must not block.
	TermState() *replica.TermState
	// ReportLeaderFault must not block; see replica.Replica.
	ReportLeaderFault(replica.LeaderFault)
}

// Config configures a Server.
type Config struct {
	// Loop executes the calls.
	Loop *scheduling.Loop
	// Budget learns of refused calls. It may be nil.
	Budget *scheduling.Budget
	// Maps supplies the region's ID and routing hash.
	Maps *mapstore.Store
	// FindCell returns nil unless the node has a replica of the cell that may
	// vote and answer. It must not block.
	FindCell func(routing.CellID) CellReplica
	// Dialer and Address, the node's own, serve to forward calls.
	Dialer  transport.Dialer
	Address string
	// CoreCount scales the load at which a replica is hot, and the calls that the node forwards.
	CoreCount int
	// ControlOnly keeps the node from offering itself as a proxy.
	ControlOnly bool
	// NodeDelay may be nil.
	NodeDelay *scheduling.DelayMeter
	// Statistics receives the durations of calls and the reports of clients.
	Statistics *callstats.NodeStats
}

// Server serves the calls of all cells of one node.
type Server struct {
	config     Config
	controller *admission.Controller
	proxy      *proxy
	proxies    *proxyPools
	limits     admission.RateLimits
	// delayedTime is when hasHeadroom last found the node delayed, or nil.
	delayedTime atomic.Pointer[time.Time]
	// ctx is canceled by Close.
	ctx    context.Context
	cancel context.CancelFunc

	executors concurrent.Map[routing.CellID, *executor]
	// creationMutex serializes additions to executors.
	creationMutex sync.Mutex

	forwarderMutex sync.Mutex
	// forwarder is nil until the first unary call.
	forwarder *client.Client
}

// New returns a server. Register Accept for callpb.Protocol, and Do as the IndexService.
func New(config Config) *Server {
	s := &Server{config: config, controller: admission.NewController(config.Loop, config.Budget)}
	s.proxy = newProxy(config.Dialer, proxyRatePerCore*config.CoreCount)
	s.proxies = newProxyPools(config.Dialer, config.Address)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Accept is the transport.Acceptor of client streams.
func (s *Server) Accept(stream *transport.Stream) (transport.Receiver, error) {
	identity := security.IdentifyConnection(stream.TLSState())
	if err := identity.Authorize(security.Discover); err != nil {
		return nil, err
	}
	s.proxies.common.connectionCount.Add(1)
	return &connection{server: s, stream: stream, caller: newCaller(identity), randomID: rand.Uint32()}, nil
}

// Do serves a unary gRPC call for a bucket of any cell. It authorizes the
// caller, and then routes and retries the call like any client.
func (s *Server) Do(ctx context.Context, request *cellindexv1.Request) (*cellindexv1.Response, error) {
	if denial := newCaller(security.IdentifyCaller(ctx)).authorizeAccount(request.Account()); denial != nil {
		return nil, denial
	}
	forwarder, err := s.getForwarder(ctx)
	if err != nil {
		return nil, err
	}
	return forwarder.Do(ctx, request)
}

func (s *Server) getForwarder(ctx context.Context) (_ *client.Client, err error) {
	if s.config.Maps.Current() == nil {
		return nil, cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "the node has not joined a region")
	}
	s.forwarderMutex.Lock()
	defer s.forwarderMutex.Unlock()
	if s.forwarder == nil {
		dialer := s.config.Dialer
		s.forwarder, err = client.New(ctx, client.Config{
			Endpoints: []string{s.config.Address}, Network: dialer.Network, GetTLS: dialer.TLS,
		})
	}
	return s.forwarder, err
}

// Stats returns the admission statistics of each cell that has received a call.
func (s *Server) Stats() map[routing.CellID]admission.Stats {
	stats := make(map[routing.CellID]admission.Stats)
	for id, e := range s.executors.All() {
		stats[id] = e.queue.Stats()
	}
	return stats
}

// ProxyStats describes the remedies for hot replicas on one node.
type ProxyStats struct {
	HotReplicaCount int
	// ForwardedCalls counts since the server started.
	ForwardedCalls uint64
}

// ProxyStats returns the current state and counts.
func (s *Server) ProxyStats() ProxyStats {
	return ProxyStats{s.countHotReplicas(time.Now()), s.proxy.getForwardedCount()}
}

func (s *Server) countHotReplicas(now time.Time) (count int) {
	for _, e := range s.executors.All() {
		if e.load.isHot(now) {
			count++
		}
	}
	return count
}

// HasOtherHotReplica reports whether the node needs its CPU for a hot replica, which is not that of id.
func (s *Server) HasOtherHotReplica(id routing.CellID) bool {
	own, now := s.executors.Load(id), time.Now()
	return s.countHotReplicas(now) > 0 && (own == nil || !own.load.isHot(now))
}

// GetQueueDelay returns how long calls wait in the queue of cell id.
func (s *Server) GetQueueDelay(id routing.CellID) time.Duration {
	if e := s.executors.Load(id); e != nil {
		return e.queue.GetDelay(time.Now())
	}
	return 0
}

// hasHeadroom reports whether the node can be a proxy without harm to its own cells.
func (s *Server) hasHeadroom(now time.Time) bool {
	if s.config.NodeDelay.Delay()+s.config.NodeDelay.ShortestRoundTrip(now) >= hotCallDelay {
		s.delayedTime.Store(new(now))
	}
	// A node that is short of CPU time is prompt again as soon as its clients have left.
	delayedTime := s.delayedTime.Load()
	wasDelayed := delayedTime != nil && now.Sub(*delayedTime) < refusalLifetime
	return !s.config.ControlOnly && !wasDelayed && s.countHotReplicas(now) == 0
}

// getSpareProxyRate returns the node's offer to hot replicas elsewhere, in calls per second.
func (s *Server) getSpareProxyRate(now time.Time) int {
	if !s.hasHeadroom(now) {
		return 0
	}
	return s.proxy.getSpareRate(now)
}

// Close refuses queued calls and waits for running ones. Stop the transport.Server first.
func (s *Server) Close() {
	s.cancel()
	for _, e := range s.executors.All() {
		e.queue.Close()
	}
	s.controller.Close()
	s.proxy.replicas.Close()
	s.proxies.close()

	s.forwarderMutex.Lock()
	defer s.forwarderMutex.Unlock()
	if s.forwarder != nil {
		s.forwarder.Close()
	}
}

// getExecutor returns nil for a cell that the node has never hosted.
func (s *Server) getExecutor(id routing.CellID) *executor {
	if e := s.executors.Load(id); e != nil || s.config.FindCell(id) == nil {
		return e
	}
	return s.ensureExecutor(id)
}

func (s *Server) ensureExecutor(id routing.CellID) *executor {
	s.creationMutex.Lock()
	defer s.creationMutex.Unlock()
	if s.executors.Load(id) == nil {
		s.executors.Store(id, newExecutor(s, id))
	}
	return s.executors.Load(id)
}

// caller is an identity with its role checked once for all its calls.
type caller struct {
	identity   security.Identity
	roleDenial error
}

func newCaller(identity security.Identity) caller {
	return caller{identity, identity.Authorize(security.AccessData)}
}

func (c caller) authorizeAccount(account string) *cellindexv1.Error {
	denial := c.roleDenial
	if denial == nil {
		denial = c.identity.AuthorizeAccount(account)
	}
	if denial == nil {
		return nil
	}
	return cellindexv1.NewError(cellindexv1.Error_PERMISSION_DENIED, denial.Error())
}
