package callserver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// A client that sends minBatchedCallCount calls in one frame gains nothing from a proxy.
	minBatchedCallCount = 4
	// A node uses one proxy per connectionsPerProxy connections at most, or no proxy would merge frames.
	connectionsPerProxy = 12
	// A poll asks sampledNodeCount new nodes while the known ones have too little capacity.
	sampledNodeCount = 16
	// offerLifetime covers a few polls, so only a proxy that has stopped answering is dropped.
	offerLifetime = 4 * loadWindow
)

// proxyPool finds the nodes that batch the calls to this node's hot replicas, and divides the
// clients among them. It polls them only while such calls arrive directly, and needs neither the
// control cell nor a goroutine. See journal/proxies.md.
type proxyPool struct {
	address string
	nodes   *transport.Mesh

	mutex sync.Mutex
	// offers is ordered by first answer, which puts nodes with headroom first and keeps the choice stable.
	offers []proxyOffer
	// requiredRate is the rate of calls that wanted a proxy before pollTime. callCount counts those since.
	requiredRate, callCount int
	pollTime                time.Time
}

type proxyOffer struct {
	address string
	// spareRate is the number of further calls per second that the node offered at answerTime.
	spareRate  int
	answerTime time.Time
}

func newProxyPool(dialer transport.Dialer, address string) *proxyPool {
	p := &proxyPool{address: address}
	p.nodes = transport.NewMesh(transport.MeshConfig{Dialer: dialer, Protocol: callpb.Protocol, Receiver: p})
	return p
}

// chooseProxy returns the address of a proxy for the sender of a direct call, or "".
func (p *proxyPool) chooseProxy(routingMap *routing.Map, maxProxyCount int, now time.Time) (address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.callCount++
	if elapsed := now.Sub(p.pollTime); elapsed >= loadWindow {
		p.requiredRate = int(float64(p.callCount) / elapsed.Seconds())
		p.pollNodesLocked(routingMap, maxProxyCount)
		p.pollTime, p.callCount = now, 0
	}
	// Choose among the fewest offers that cover the rate, in proportion to their size.
	requiredRate := max(p.requiredRate, p.callCount*int(time.Second/loadWindow))
	offeredRate := 0
	for _, offer := range p.offers[:min(len(p.offers), maxProxyCount)] {
		if offeredRate < requiredRate && offer.spareRate > 0 && now.Sub(offer.answerTime) < offerLifetime {
			offeredRate += offer.spareRate
			if rand.N(offeredRate) < offer.spareRate {
				address = offer.address
			}
		}
	}
	return address
}

func (p *proxyPool) pollNodesLocked(routingMap *routing.Map, maxProxyCount int) {
	p.offers = slices.DeleteFunc(p.offers, func(offer proxyOffer) bool {
		return p.nodes.Stream(offer.address).SilentDuration() > offerLifetime
	})
	if len(p.offers) > maxProxyCount {
		p.offers = p.offers[:maxProxyCount]
	}
	offeredRate := 0
	for _, offer := range p.offers {
		offeredRate += offer.spareRate
		p.requestOffer(offer.address)
	}
	if offeredRate > p.requiredRate || len(p.offers) == maxProxyCount {
		return
	}
	nodes := routingMap.Nodes()
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), sampledNodeCount)] {
		if address := nodes[index].Address; address != p.address && p.findOfferLocked(address) < 0 {
			p.requestOffer(address)
		}
	}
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
	} else if offer.spareRate > 0 {
		p.offers = append(p.offers, offer)
	}
	return nil
}

// Closed implements transport.Receiver.
func (p *proxyPool) Closed(stream *transport.Stream, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.offers = slices.DeleteFunc(p.offers, func(offer proxyOffer) bool { return offer.address == stream.PeerAddress() })
}
