package peer

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// SlowRoundTrip is the duration of a call from which its caller should report the node to a SlowLinkMeter.
	SlowRoundTrip = time.Second
	// MaxSlowRoundTrip is the longest with which a cell keeps its leader. A node with a longer one counts as silent.
	MaxSlowRoundTrip = 5 * time.Second
	// slowConnectionTimeout covers the handshakes of TCP, TLS and HTTP/2, the check of the version, and one call.
	slowConnectionTimeout = 5 * MaxSlowRoundTrip
	// roundTripValidity outlasts the interval between two scrapes.
	roundTripValidity = 30 * time.Second
)

// SlowLinkMeter measures the round trip to nodes that have answered late or never. It tells a slow
// link from a silent node, which one timeout cannot. It sends nothing while all calls are fast,
// and is safe for concurrent use.
type SlowLinkMeter struct {
	// slowPool serves the nodes to which pool has no connection.
	pool, slowPool *transport.Pool
	ctx            context.Context
	cancel         context.CancelFunc
	probes         sync.WaitGroup

	mutex sync.Mutex
	// links is keyed by address.
	links map[string]linkState
}

type linkState struct {
	// roundTrip is 0 unless the latest probe has shown a slow link.
	roundTrip time.Duration
	expiry    time.Time
	isProbing bool
}

// NewSlowLinkMeter returns a meter that the caller must close before pool.
func NewSlowLinkMeter(pool *transport.Pool) *SlowLinkMeter {
	m := &SlowLinkMeter{pool: pool, slowPool: pool.NewSlowLinkPool(MaxSlowRoundTrip), links: map[string]linkState{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m
}

// ReportSlowCall probes node in the background, unless a probe is running.
func (m *SlowLinkMeter) ReportSlowCall(node routing.Node) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	link := m.links[node.Address]
	if link.isProbing || m.ctx.Err() != nil {
		return
	}
	link.isProbing = true
	m.links[node.Address] = link
	m.probes.Go(func() {
		roundTrip := m.measureRoundTrip(node.Address)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.links[node.Address] = linkState{roundTrip: roundTrip, expiry: time.Now().Add(roundTripValidity)}
	})
}

// measureRoundTrip returns 0 unless two consecutive calls succeed and are both slow. The
// first is also slow if the node resumes from a pause.
func (m *SlowLinkMeter) measureRoundTrip(address string) time.Duration {
	connection, err := m.GetConnection(address)
	if err == nil && connection.GetState() != connectivity.Ready {
		err = m.checkHealth(connection, slowConnectionTimeout)
	}
	if err != nil {
		return 0
	}
	shortest := MaxSlowRoundTrip
	for range 2 {
		startTime := time.Now()
		err := m.checkHealth(connection, MaxSlowRoundTrip)
		if shortest = min(shortest, time.Since(startTime)); err != nil || shortest < SlowRoundTrip {
			return 0
		}
	}
	return shortest
}

func (m *SlowLinkMeter) checkHealth(connection *grpc.ClientConn, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(m.ctx, timeout)
	defer cancel()
	_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return err
}

// GetConnection returns the connection of the pool if it is open, and otherwise one that a slow link can open.
func (m *SlowLinkMeter) GetConnection(address string) (*grpc.ClientConn, error) {
	connection, err := m.pool.Get(address)
	if err != nil || connection.GetState() == connectivity.Ready {
		return connection, err
	}
	return m.slowPool.GetAndRedial(address)
}

// EstimateRoundTrips returns a function that gives the round trip of a slow link, and 0 for a fast or silent
// node. A node that no recent probe has called gets the longest round trip, because it may share that link.
func (m *SlowLinkMeter) EstimateRoundTrips() func(routing.Node) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	measured, longest := map[string]time.Duration{}, time.Duration(0)
	for address, link := range m.links {
		switch {
		case time.Now().Before(link.expiry):
			measured[address], longest = link.roundTrip, max(longest, link.roundTrip)
		case !link.isProbing:
			delete(m.links, address)
		}
	}
	return func(node routing.Node) time.Duration {
		if roundTrip, found := measured[node.Address]; found {
			return roundTrip
		}
		return longest
	}
}

// Close ends the running probes.
func (m *SlowLinkMeter) Close() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.probes.Wait()
	m.slowPool.Close()
}
