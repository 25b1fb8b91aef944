package callserver

import (
	"sync"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// maxZoneCount bounds the pools that the zone names of clients can create.
const maxZoneCount = 16

// proxyPools holds a pool for all clients, and one for those of each zone.
type proxyPools struct {
	dialer transport.Dialer
	common *proxyPool

	mutex sync.Mutex
	// byZone is keyed by normalized names. It is nil after close.
	byZone map[string]*proxyPool
}

func newProxyPools(dialer transport.Dialer, address string) *proxyPools {
	return &proxyPools{dialer: dialer, common: newProxyPool(dialer, address, ""), byZone: make(map[string]*proxyPool)}
}

// findZonePool returns nil if the clients of zone must use the common pool.
func (p *proxyPools) findZonePool(zone string) *proxyPool {
	zone = routing.NormalizeDomainName(zone)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if zone != "" && p.byZone != nil && p.byZone[zone] == nil && len(p.byZone) < maxZoneCount {
		p.byZone[zone] = newProxyPool(p.dialer, p.common.address, zone)
	}
	return p.byZone[zone]
}

func (p *proxyPools) close() {
	p.mutex.Lock()
	pools := p.byZone
	p.byZone = nil
	p.mutex.Unlock()
	p.common.nodes.Close()
	for _, pool := range pools {
		pool.nodes.Close()
	}
}

// joinZone counts c among the clients of zone, unless it already has one.
func (c *connection) joinZone(zone string) {
	if zone == "" || c.zonePool.Load() != nil {
		return
	}
	if pool := c.server.proxies.findZonePool(zone); pool != nil {
		pool.connectionCount.Add(1)
		c.zonePool.Store(pool)
	}
}
