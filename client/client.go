package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// CellID identifies a cell within its region.
type CellID = cellindexv1.CellID

// Client calls a region. It is safe for concurrent use, and one per process is enough.
type Client struct {
	config      Config
	startTime   time.Time
	maps        *mapPoller
	routes      *routeTable
	streams     *transport.Mesh
	nodes       *nodeTable
	stalls      stallCounter
	pings       pingTable
	counters    counters
	latency     recentLatency
	readLatency recentLatency
	bulk        bulkConnections
	changeWaits changeWaits
	// callCount is the sum of callTable.publishedLength over the sessions.
	callCount atomic.Int64

	closed               atomic.Bool
	stopBackground       context.CancelFunc
	releaseLoop          func()
	background, decoders sync.WaitGroup
	// ticks is read-locked during each tick of a session, so that Close can wait for their callbacks.
	ticks sync.RWMutex

	sessionMutex sync.RWMutex
	sessions     map[CellID]*session
}

// New returns a client once it has a routing map. It tries the endpoints until
// the deadline of ctx, or for Config.CallTimeout if there is none. ctx does not
// limit the lifetime of the client.
func New(ctx context.Context, config Config) (*Client, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config = config.withDefaults()
	dialer := transport.Dialer{Network: config.Network, TLS: config.GetTLS, DialTimeout: transport.MaxRoundTrip}
	c := &Client{
		config:    config,
		startTime: time.Now(),
		maps:      newMapPoller(config, dialer),
		sessions:  make(map[CellID]*session),
	}
	if err := c.maps.loadInitialMap(ctx, config, c.getTimeout(ctx)); err != nil {
		c.maps.close()
		return nil, err
	}
	c.warnOfUnknownZone()
	c.routes, c.nodes = newRouteTable(c.maps.store), newNodeTable(c)
	c.releaseLoop = dialer.AcquireReadLoop()
	c.streams = transport.NewMesh(transport.MeshConfig{
		Dialer:      dialer,
		Protocol:    callpb.Protocol,
		Receiver:    replyReceiver{c},
		FrameWindow: true,
	})

	lifetime, stop := context.WithCancel(context.Background())
	c.stopBackground = stop
	c.background.Go(func() { c.maps.run(lifetime) })
	c.background.Go(func() { c.checkReachability(lifetime) })
	return c, nil
}

// Close fails all incomplete calls and closes all connections. A Callback must
// not call it. It always returns nil.
func (c *Client) Close() error {
	c.closed.Store(true)
	c.stopBackground()
	c.background.Wait()
	c.nodes.close()
	for _, s := range c.listSessions() {
		s.close()
	}
	c.ticks.Lock()
	defer c.ticks.Unlock()
	c.streams.Close()
	c.releaseLoop()
	c.decoders.Wait()
	c.closeBulkConnections()
	c.maps.close()
	return nil
}

// Map returns the newest routing map that the client holds. The caller must not modify it.
func (c *Client) Map() *cellindexv1.RoutingMap { return c.maps.store.CurrentProto() }

// ListSpans returns spans that cover all routing keys, each in one cell according to
// Map. A garbage collector scans them separately, so that a lost cell delays no other.
func (c *Client) ListSpans() (spans []*cellindexv1.Span) {
	for route := range c.getMap().Routes() {
		spans = append(spans, route.Span.Proto())
	}
	return spans
}

func (c *Client) getMap() *routing.Map { return c.maps.store.Current() }

// RefreshMap asks a node for a newer map. Calls do not depend on it: the client
// polls in the background, and cells redirect calls that follow a stale map.
func (c *Client) RefreshMap(ctx context.Context) error { return c.maps.refreshMap(ctx) }

// Locate returns the cell to which the client sends a bucket's next call, or in a split bucket that of the
// first partition. It performs no I/O, so it can be out of date, and the bucket need not exist.
func (c *Client) Locate(account, bucket string) CellID { return c.LocateKey(account, bucket, "") }

// LocateKey is Locate for the partition that has the object key.
func (c *Client) LocateKey(account, bucket, key string) CellID {
	cell, _ := c.routes.lookupOwner(c.locatePosition(account, bucket, key))
	return cell
}

func (c *Client) locatePosition(account, bucket, key string) routing.Position {
	return routing.Position{Key: c.routes.hasher.Key(account, bucket), ObjectKey: key}
}

// now returns the client's monotonic time, which is always positive.
func (c *Client) now() time.Duration { return time.Since(c.startTime) + 1 }

func (c *Client) getTimeout(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline)
	}
	return c.config.CallTimeout
}

func (c *Client) getSession(cell CellID) *session {
	c.sessionMutex.RLock()
	s := c.sessions[cell]
	c.sessionMutex.RUnlock()
	if s != nil {
		return s
	}
	c.sessionMutex.Lock()
	defer c.sessionMutex.Unlock()
	if c.sessions[cell] == nil {
		c.sessions[cell] = newSession(c, cell)
	}
	return c.sessions[cell]
}

func (c *Client) listSessions() []*session {
	c.sessionMutex.RLock()
	defer c.sessionMutex.RUnlock()
	return slices.Collect(maps.Values(c.sessions))
}

func newClosedError() *cellindexv1.Error {
	return cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "client is closed")
}
