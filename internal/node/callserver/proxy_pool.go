package callserver

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// A client that sends minBatchedCallCount calls in one frame gains nothing from a proxy.
	minBatchedCallCount = 4
	// A node uses one proxy per connectionsPerProxy connections at most, or no proxy would merge frames.
	connectionsPerProxy = 12
	pollInterval        = 250 * time.Millisecond
	// After offerLifetime, a silent proxy is dropped, and a node that has declined can be asked again.
	offerLifetime = 6 * pollInterval
	// For refusalLifetime after a node has declined, it gets no client before it has made an offer.
	refusalLifetime = 10 * time.Second
)

// proxyPool finds the nodes that batch the calls to this node's hot replicas, and divides the
// clients among them. It polls them only while such calls arrive directly, and needs neither the
// control cell nor a goroutine. See journal/proxies.md.
type proxyPool struct {
	address string
	// zone, unless it is empty, is the normalized name of the zone whose nodes are the first candidates.
	zone  string
	nodes *transport.Mesh
	// connectionCount counts the open streams of the pool's clients and of proxies.
	connectionCount atomic.Int32

	mutex sync.Mutex
	// The order of offers is stable, so that clients fill few proxies.
	offers []proxyOffer
	// refusalTimes holds, by address, when a node has last declined.
	refusalTimes map[string]time.Time
	// candidates are the nodes to try next.
	candidates []routing.Node
	// requiredRate is the rate of calls that wanted a proxy before pollTime. callCount counts those since.
	requiredRate, callCount int
	pollTime                time.Time
	// rotation gives other clients a turn at each poll, if there are too few offers for all.
	rotation uint32
}

type proxyOffer struct {
	address string
	// spareRate is the number of further calls per second that the node offered at answerTime. Until
	// its first answer, which an overloaded node takes seconds to get, one core's rate is assumed.
	spareRate  int
	answerTime time.Time
}

func newProxyPool(dialer transport.Dialer, address, zone string) *proxyPool {
	p := &proxyPool{address: address, zone: zone, refusalTimes: map[string]time.Time{}}
	p.nodes = transport.NewMesh(transport.MeshConfig{Dialer: dialer, Protocol: callpb.Protocol, Receiver: p})
	return p
}

func (p *proxyPool) getMaxProxyCount() int {
	return int(p.connectionCount.Load()) / connectionsPerProxy
}

// chooseProxy returns the address of a proxy for the sender of a direct call, or "". It uses the fewest
// offers that cover the rate of such calls. Each gets the share of the clients that its rate allows.
func (p *proxyPool) chooseProxy(routingMap *routing.Map, clientID uint32, now time.Time) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.callCount++
	if elapsed := now.Sub(p.pollTime); elapsed >= pollInterval {
		p.requiredRate = int(float64(p.callCount) / elapsed.Seconds())
		p.pollTime, p.callCount, p.rotation = now, 0, rand.Uint32()
		p.pollNodesLocked(routingMap, now)
	}
	requiredRate := max(p.requiredRate, int(float64(p.callCount)/max(now.Sub(p.pollTime), pollInterval/4).Seconds()))
	offeredRate := 0
	for i, proxyCount := 0, 0; offeredRate <= requiredRate && proxyCount < p.getMaxProxyCount(); i++ {
		if i == len(p.offers) && !p.addCandidateLocked(now) {
			break
		}
		offeredRate += p.offers[i].spareRate
		proxyCount += min(p.offers[i].spareRate, 1)
	}
	position := int(uint64(clientID+p.rotation) * uint64(max(offeredRate, requiredRate)) >> 32)
	if position >= offeredRate {
		return ""
	}
	index := 0
	for ; position >= p.offers[index].spareRate; index++ {
		position -= p.offers[index].spareRate
	}
	return p.offers[index].address
}

// pollNodesLocked asks the nodes that accept further clients again.
func (p *proxyPool) pollNodesLocked(routingMap *routing.Map, now time.Time) {
	p.offers = slices.DeleteFunc(p.offers, func(offer proxyOffer) bool {
		return now.Sub(offer.answerTime) > offerLifetime
	})
	maps.DeleteFunc(p.refusalTimes, func(_ string, refusalTime time.Time) bool {
		return now.Sub(refusalTime) > refusalLifetime
	})
	for _, offer := range p.offers {
		if offer.spareRate > 0 {
			p.requestOffer(offer.address)
		}
	}
	if len(p.offers) > 0 && len(p.candidates) > 0 {
		return
	}
	// Each node has an order of its own, and so returns to the proxies that it has used before.
	isSelf := func(node routing.Node) bool { return node.Address == p.address }
	p.candidates = slices.DeleteFunc(routingMap.Nodes(), isSelf)
	rand.New(rand.NewPCG(xxhash.Sum64String(p.address), 0)).Shuffle(len(p.candidates), func(i, j int) {
		p.candidates[i], p.candidates[j] = p.candidates[j], p.candidates[i]
	})
	if p.zone != "" {
		p.candidates = orderByZone(p.candidates, p.zone)
	}
}

// orderByZone moves the nodes of the normalized zone to the front, and otherwise keeps the order.
func orderByZone(nodes []routing.Node, zone string) []routing.Node {
	var inside, outside []routing.Node
	normalizedNames := make(map[string]string)
	for _, node := range nodes {
		if _, found := normalizedNames[node.Zone]; !found {
			normalizedNames[node.Zone] = routing.NormalizeDomainName(node.Zone)
		}
		if normalizedNames[node.Zone] == zone {
			inside = append(inside, node)
		} else {
			outside = append(outside, node)
		}
	}
	return append(inside, outside...)
}

// addCandidateLocked appends an assumed offer, and reports false if no node is left.
func (p *proxyPool) addCandidateLocked(now time.Time) bool {
	for len(p.candidates) > 0 {
		address := p.candidates[0].Address
		p.candidates = p.candidates[1:]
		if p.findOfferLocked(address) < 0 {
			offer := proxyOffer{address, proxyRatePerCore, now}
			if _, hasDeclined := p.refusalTimes[address]; hasDeclined {
				offer.spareRate = 0
			}
			p.offers = append(p.offers, offer)
			p.requestOffer(address)
			return true
		}
	}
	return false
}

func (p *proxyPool) requestOffer(address string) {
	_ = p.nodes.Stream(address).Send(&callpb.Call{Kind: callpb.Call_PING}) // A node that fails makes no offer.
}

func (p *proxyPool) findOfferLocked(address string) int {
	return slices.IndexFunc(p.offers, func(offer proxyOffer) bool { return offer.address == address })
}

// Receive implements transport.Receiver.
func (p *proxyPool) Receive(stream *transport.Stream, messages [][]byte) error {
	var reply callpb.Reply
	if err := reply.UnmarshalVT(messages[len(messages)-1]); err != nil {
		return fmt.Errorf("decode proxy offer: %w", err)
	}
	offer := proxyOffer{stream.PeerAddress(), int(reply.SpareProxyRate), time.Now()}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := p.findOfferLocked(offer.address); index >= 0 {
		p.offers[index] = offer
	}
	if offer.spareRate == 0 {
		p.refusalTimes[offer.address] = offer.answerTime
	}
	return nil
}

// Closed implements transport.Receiver.
func (p *proxyPool) Closed(stream *transport.Stream, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.offers = slices.DeleteFunc(p.offers, func(offer proxyOffer) bool { return offer.address == stream.PeerAddress() })
}
