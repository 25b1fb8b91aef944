package client

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// maxZoneSize is the limit of a node's --zone.
	maxZoneSize = 63
	// zoneWeight favours the replicas of Config.Zone in a draw. They yield once their wait is that many times longer.
	zoneWeight = 4
)

// zoneReplicas caches which replicas of a cell are in Config.Zone.
type zoneReplicas struct {
	routingMap *routing.Map
	addresses  []string
}

// listZoneAddressesLocked returns the addresses of the cell's nodes in Config.Zone.
func (s *session) listZoneAddressesLocked() []string {
	if zone, routingMap := s.client.config.Zone, s.client.getMap(); zone != "" && routingMap != s.zone.routingMap {
		s.zone = zoneReplicas{routingMap: routingMap}
		for _, node := range routingMap.CellNodes(s.cell) {
			if routing.IsSameDomain(node.Zone, zone) {
				s.zone.addresses = append(s.zone.addresses, node.Address)
			}
		}
	}
	return s.zone.addresses
}

// getZoneWeightLocked does not favour a hot replica, since all clients of its zone would.
func (s *session) getZoneWeightLocked(m *member) float64 {
	if slices.Contains(s.listZoneAddressesLocked(), m.address) && !m.load.isHot(s.now) {
		return zoneWeight
	}
	return 1
}

// findZoneReplicaLocked returns a follower in Config.Zone that should answer a read within maxLatency, or nil.
func (s *session) findZoneReplicaLocked(leader *member, maxLatency time.Duration) *member {
	addresses := s.listZoneAddressesLocked()
	if len(addresses) == 0 || slices.Contains(addresses, leader.address) {
		return nil
	}
	isKnown := false
	for _, m := range s.search.members {
		if s.search.mayRead(m) && slices.Contains(addresses, m.address) {
			isKnown = true
			if !m.load.isHot(s.now) && s.estimateLatencyLocked(m) <= maxLatency {
				return m
			}
		}
	}
	if !isKnown {
		s.search.refreshMembers(s.now)
	}
	return nil
}

// warnOfUnknownZone does not fail, because a region can get its zones after its clients.
func (c *Client) warnOfUnknownZone() {
	isInZone := func(node routing.Node) bool { return routing.IsSameDomain(node.Zone, c.config.Zone) }
	if c.config.Zone != "" && !slices.ContainsFunc(c.getMap().Nodes(), isInZone) {
		c.config.Logger.Warn("no node is in the client's zone, so none is preferred", "zone", c.config.Zone)
	}
}
