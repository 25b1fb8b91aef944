package mapstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// A search starts with the endpoints that can decide it, and adds one every EndpointStagger.
	EndpointStagger    = 25 * time.Millisecond
	endpointRetryDelay = 100 * time.Millisecond
	// Without a majority at listedNodeDelay after the first answer, a search also asks up to
	// listedNodeCount nodes of each map.
	listedNodeDelay = 250 * time.Millisecond
	listedNodeCount = 16
	// silenceTimeout after the first answer, a search decides without the silent nodes.
	// It covers one retransmission of a TCP SYN.
	silenceTimeout = 1500 * time.Millisecond
	// cacheTimeout is how long a search waits for an endpoint that contradicts RegionSearch.Cached.
	cacheTimeout = time.Second
)

// RegionSearch finds the region that a list of endpoints means, although some of its addresses
// may be down or may belong to another region. The first rule that applies decides:
//
//  1. RegionID is set, and an endpoint belongs to it.
//  2. A majority of the endpoints belong to one region. A node with several addresses counts once.
//  3. The endpoints that answer belong to one region, or the cached region is among theirs. A silent
//     endpoint belongs to the foreign region, if any, that an answering node saw there last, or
//     anywhere if that node's map lacks the endpoint. Most nodes that answer belong to the region too,
//     counting a sample of those that the maps list. To replace the cached region, it must also run at
//     most of the endpoints and its sampled addresses.
//  4. No node contradicts the cached map.
//
// See journal/region-choice.md.
type RegionSearch struct {
	Pool      *transport.Pool
	Endpoints []string
	// RegionID, if set, excludes every other region.
	RegionID string
	// Cached is nil, or the map of an earlier search.
	Cached *routing.Map
	// FailsFast ends the search once every address has answered or failed. Otherwise endpoints are retried.
	FailsFast bool
}

// RegionChoice is the result of a RegionSearch.
type RegionChoice struct {
	// Map is the newest map of the region that the search has seen.
	Map *routing.Map
	// Source is an endpoint of the region, or "" if none has answered.
	Source string
	// IsFinal is true by rules 1 and 2, which no endpoint that answers later can overturn.
	IsFinal bool
}

// mapAnswer is the result of one request for a map.
type mapAnswer struct {
	address string
	// knownID is the request's known_region_id, and so the region of an update without a full map.
	knownID string
	update  *cellindexv1.RoutingMapUpdate
	err     error
}

// runningSearch is the state of RegionSearch.ChooseRegion. Only its goroutine accesses it.
type runningSearch struct {
	RegionSearch
	tally *regionTally
	// stores holds the newest map of each region, by its ID.
	stores     map[string]*Store
	unasked    []string
	isEndpoint map[string]bool
	// isPending has every address that was asked. Its value is true until the first result.
	isPending map[string]bool
	failures  map[string]error
	// sampleSizes counts, by region ID, the listed addresses that were sampled and are no endpoints.
	sampleSizes map[string]int
	// These are zero until the first answer.
	samplingTime, decisionTime time.Time

	answers  chan mapAnswer
	requests sync.WaitGroup
}

// ChooseRegion searches until ctx ends. ctx must have a deadline.
func (s RegionSearch) ChooseRegion(ctx context.Context) (RegionChoice, error) {
	if s.RegionID != "" && s.getCachedID() != s.RegionID {
		s.Cached = nil
	}
	r := &runningSearch{
		RegionSearch: s,
		stores:       make(map[string]*Store),
		unasked:      slices.Compact(slices.Sorted(slices.Values(s.Endpoints))),
		isEndpoint:   make(map[string]bool),
		isPending:    make(map[string]bool),
		failures:     make(map[string]error),
		sampleSizes:  make(map[string]int),
		answers:      make(chan mapAnswer),
	}
	r.tally = newRegionTally(len(r.unasked))
	for _, address := range r.unasked {
		r.isEndpoint[address] = true
	}
	rand.Shuffle(len(r.unasked), func(i, j int) { r.unasked[i], r.unasked[j] = r.unasked[j], r.unasked[i] })
	if s.Cached != nil {
		_ = r.getStore(s.Cached.RegionID()).Set(s.Cached) // An empty store accepts any map.
	}
	ctx, cancel := context.WithCancel(ctx)
	defer r.requests.Wait()
	defer cancel()
	return r.collectAnswers(ctx)
}

func (r *runningSearch) collectAnswers(ctx context.Context) (RegionChoice, error) {
	startTime := time.Now()
	deadline, _ := ctx.Deadline()
	cacheTime := startTime.Add(min(cacheTimeout, deadline.Sub(startTime)/2))
	if r.RegionID == "" {
		r.askEndpoints(ctx, min(len(r.unasked)/2+1, unanimousCount))
	} else {
		r.askEndpoints(ctx, 1)
	}
	for ticks := time.Tick(EndpointStagger); ; {
		select {
		case <-ctx.Done():
			return RegionChoice{}, r.describeFailure(ctx.Err())
		case <-ticks:
			r.askEndpoints(ctx, 1)
		case answer := <-r.answers:
			isFirstResult, err := r.isPending[answer.address], r.recordAnswer(answer)
			if err == nil && r.decisionTime.IsZero() {
				// The nodes of a map need as long to connect as this one.
				timeout := min(silenceTimeout+time.Since(startTime), time.Until(deadline)/2)
				r.samplingTime, r.decisionTime = time.Now().Add(listedNodeDelay), time.Now().Add(timeout)
			}
			if isFirstResult && (err != nil || len(r.tally.endpoints) > 1) {
				r.askEndpoints(ctx, 1)
			}
		}
		if regionID := r.findFinalRegion(); regionID != "" {
			return r.newChoice(regionID, true), nil
		}
		if regionID := r.findProvisionalRegion(ctx, cacheTime); regionID != "" {
			return r.newChoice(regionID, false), nil
		}
		// No retry changes the result once every endpoint has answered.
		if r.isIdle() && (r.FailsFast || len(r.failures) == 0) {
			return RegionChoice{}, r.describeFailure(nil)
		}
	}
}

func (r *runningSearch) findFinalRegion() (regionID string) {
	if r.RegionID != "" && r.tally.endpoints[r.RegionID] != nil {
		return r.RegionID
	}
	return r.tally.findMajority()
}

// findProvisionalRegion applies rules 3 and 4, and requests the evidence for them.
func (r *runningSearch) findProvisionalRegion(ctx context.Context, cacheTime time.Time) (regionID string) {
	now, cachedID := time.Now(), r.getCachedID()
	if cachedID != "" && (len(r.isEndpoint) == 0 || !now.Before(cacheTime)) && !r.tally.hasOtherRegion(cachedID) {
		return cachedID
	}
	if r.decisionTime.IsZero() {
		return ""
	}
	if r.isIdle() || !now.Before(r.samplingTime) {
		r.askListedNodes(ctx)
	}
	if !r.isIdle() && now.Before(r.decisionTime) {
		return ""
	}
	regionID = r.tally.findUncontested(cachedID)
	// After a power loss, a few nodes of an earlier region can start before any node of the cached one.
	addressCount := r.tally.endpointCount + r.sampleSizes[regionID]
	if cachedID != "" && regionID != cachedID && 2*len(r.tally.nodes[regionID]) <= addressCount {
		return ""
	}
	return regionID
}

// getCachedID returns "" without a cached map.
func (s RegionSearch) getCachedID() string {
	if s.Cached == nil {
		return ""
	}
	return s.Cached.RegionID()
}

// isIdle reports whether every endpoint, and every other address that was asked, has had a result.
func (r *runningSearch) isIdle() bool {
	return len(r.unasked) == 0 && !slices.Contains(slices.Collect(maps.Values(r.isPending)), true)
}

func (r *runningSearch) newChoice(regionID string, isFinal bool) RegionChoice {
	return RegionChoice{
		Map: r.stores[regionID].Current(), Source: cmp.Or(r.tally.endpoints[regionID]...), IsFinal: isFinal,
	}
}

// endpointError omits gRPC's prefix from the text of cause.
type endpointError struct {
	address string
	cause   error
}

func (e endpointError) Unwrap() error { return e.cause }

func (e endpointError) Error() string {
	return fmt.Sprintf("get routing map from %s: %s", e.address, status.Convert(e.cause).Message())
}

// describeFailure includes contextErr, which may be nil, unless the region is ambiguous.
func (r *runningSearch) describeFailure(contextErr error) error {
	var failures []error
	for _, address := range slices.Sorted(maps.Keys(r.isEndpoint)) {
		if r.failures[address] != nil {
			failures = append(failures, endpointError{address, r.failures[address]})
		} else if r.isPending[address] {
			failures = append(failures, endpointError{address, errors.New("no answer")})
		}
	}
	if omittedCount := len(failures) - maxListedCount; omittedCount > 0 {
		failures = append(failures[:maxListedCount], fmt.Errorf("and %d more endpoints", omittedCount))
	}
	cachedID := r.getCachedID()
	if len(r.tally.nodes) > 1 || len(r.tally.listSilentEndpoints()) > 0 ||
		cachedID != "" && r.tally.hasOtherRegion(cachedID) {
		return errors.Join(r.tally.describeAmbiguity(cachedID), errors.Join(failures...))
	}
	return fmt.Errorf("no endpoint supplied the routing map: %w",
		cmp.Or(errors.Join(contextErr, errors.Join(failures...)), errors.New("there are no endpoints")))
}

func (r *runningSearch) getStore(regionID string) *Store {
	if r.stores[regionID] == nil {
		r.stores[regionID] = Open(Config{})
	}
	return r.stores[regionID]
}

// recordAnswer returns the reason if answer does not count.
func (r *runningSearch) recordAnswer(answer mapAnswer) error {
	r.isPending[answer.address] = false
	delete(r.failures, answer.address)
	regionID, err := cmp.Or(answer.update.GetFull().GetRegionId(), answer.knownID), answer.err
	switch {
	case err != nil:
	case r.RegionID != "" && regionID != r.RegionID:
		err = fmt.Errorf("%w: region is %q, expected %q", ErrOtherRegion, regionID, r.RegionID)
	default:
		// A delta can miss the version that another node has supplied since the request.
		if applyErr := r.getStore(regionID).Apply(answer.update); r.stores[regionID].Current() == nil {
			err = cmp.Or(applyErr, errors.New("the node has none"))
		}
	}
	if err == nil {
		node := nodeIdentity{regionID, cmp.Or(answer.update.NodeName, answer.address)}
		r.tally.addAnswer(answer.address, node, r.isEndpoint[answer.address])
		r.recordForeignNodes(regionID, answer.update.ForeignRegionIds)
	} else if r.isEndpoint[answer.address] {
		r.failures[answer.address] = err
	}
	return err
}

// recordForeignNodes takes those that a node of regionID has seen. An endpoint that its map does not list can be
// another name of such a node, or another node of that region.
func (r *runningSearch) recordForeignNodes(regionID string, foreign foreignRegionIDs) {
	if len(foreign) == 0 || r.RegionID != "" {
		return
	}
	for address := range r.isEndpoint {
		if foreign[address] != "" {
			r.tally.lastSeenIDs[address] = foreign[address]
		} else if !hasNodeAt(r.stores[regionID].Current(), address) {
			r.tally.lastSeenIDs[address] = slices.Min(slices.Collect(maps.Values(foreign)))
		}
	}
}

func (r *runningSearch) askEndpoints(ctx context.Context, count int) {
	count = min(count, len(r.unasked))
	for _, address := range r.unasked[:count] {
		r.startRequests(ctx, address, !r.FailsFast)
	}
	r.unasked = r.unasked[count:]
}

// askListedNodes finds the nodes of another region at the addresses of a stale map.
func (r *runningSearch) askListedNodes(ctx context.Context) {
	for regionID, store := range r.stores {
		if _, isSampled := r.sampleSizes[regionID]; isSampled || store.Current() == nil {
			continue
		}
		r.sampleSizes[regionID] = 0
		nodes := store.Current().Nodes()
		for _, i := range rand.Perm(len(nodes))[:min(len(nodes), listedNodeCount)] {
			if r.isEndpoint[nodes[i].Address] {
				continue
			}
			r.sampleSizes[regionID]++
			if _, wasAsked := r.isPending[nodes[i].Address]; !wasAsked {
				r.startRequests(ctx, nodes[i].Address, false)
			}
		}
	}
}

// startRequests names a map that the search holds, which the nodes of that region need not send again.
func (r *runningSearch) startRequests(ctx context.Context, address string, retriesFailures bool) {
	r.isPending[address] = true
	request := &cellindexv1.GetRoutingMapRequest{}
	for _, store := range r.stores {
		if store.Current() != nil {
			request = store.newRequest()
		}
	}
	r.requests.Go(func() {
		for {
			answer := mapAnswer{address: address, knownID: request.KnownRegionId}
			answer.update, answer.err = requestMap(ctx, r.Pool, address, request)
			if deadline, _ := ctx.Deadline(); answer.err != nil && (ctx.Err() != nil || time.Until(deadline) <= 0) {
				return // An earlier failure names the cause.
			}
			select {
			case r.answers <- answer:
			case <-ctx.Done():
			}
			if answer.err == nil || !retriesFailures || !concurrent.Sleep(ctx, endpointRetryDelay) {
				return
			}
		}
	})
}

func requestMap(
	ctx context.Context, pool *transport.Pool, address string, request *cellindexv1.GetRoutingMapRequest,
) (*cellindexv1.RoutingMapUpdate, error) {
	connection, err := pool.GetAndRedial(address)
	if err != nil {
		return nil, err
	}
	return cellindexv1.NewRoutingServiceClient(connection).
		GetRoutingMap(ctx, request, grpc.MaxCallRecvMsgSize(maxUpdateBytes))
}
