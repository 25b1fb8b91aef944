package mapstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// unanimousCount endpoints in random order decide if all name one region, which bounds the
// connections of a client with a long list. A minority achieves that with a probability below 2^-16.
const unanimousCount = 16

// maxListedCount bounds each list of addresses in an error.
const maxListedCount = 8

// ErrAmbiguousRegion reports nodes of several regions, of which none has a majority of the endpoints.
var ErrAmbiguousRegion = errors.New("no region has a majority of the endpoints")

// nodeIdentity is the same for all addresses of one node.
type nodeIdentity struct{ regionID, name string }

// regionTally decides from the answers of nodes which region a list of endpoints means.
type regionTally struct {
	// endpointCount excludes the endpoints that have turned out to be further addresses of one node.
	endpointCount int
	// endpoints and nodes hold the addresses that have answered, by region ID. nodes includes endpoints.
	endpoints, nodes map[string][]string
	identities       map[nodeIdentity]bool
	// lastSeenIDs has the foreign region that can run at an endpoint, by what the answering nodes have seen.
	lastSeenIDs map[string]string
	hasAnswered map[string]bool
}

func newRegionTally(endpointCount int) *regionTally {
	return &regionTally{
		endpointCount: endpointCount,
		endpoints:     make(map[string][]string),
		nodes:         make(map[string][]string),
		identities:    make(map[nodeIdentity]bool),
		lastSeenIDs:   make(map[string]string),
		hasAnswered:   make(map[string]bool),
	}
}

func (t *regionTally) addAnswer(address string, node nodeIdentity, isEndpoint bool) {
	t.hasAnswered[address] = true
	wasEndpoint, hasAnswered := t.identities[node]
	t.identities[node] = wasEndpoint || isEndpoint
	if !hasAnswered {
		t.nodes[node.regionID] = append(t.nodes[node.regionID], address)
	}
	switch {
	case isEndpoint && wasEndpoint:
		t.endpointCount--
	case isEndpoint:
		t.endpoints[node.regionID] = append(t.endpoints[node.regionID], address)
	}
}

// findMajority returns "" unless a region has a majority of all endpoints, those without an answer included.
func (t *regionTally) findMajority() (regionID string) {
	for regionID, addresses := range t.endpoints {
		if 2*len(addresses) > t.endpointCount || len(addresses) >= unanimousCount && len(t.endpoints) == 1 {
			return regionID
		}
	}
	return ""
}

// findUncontested returns the region of the endpoints that have answered, or that of the cache if they differ.
// It returns "" unless most of all nodes that have answered belong to that region.
func (t *regionTally) findUncontested(cachedID string) (regionID string) {
	regions := t.listSilentEndpoints()
	maps.Copy(regions, t.endpoints)
	for regionID := range t.endpoints {
		if (len(regions) == 1 || regionID == cachedID) && 2*len(t.nodes[regionID]) > len(t.identities) {
			return regionID
		}
	}
	return ""
}

// listSilentEndpoints returns, by region ID, the endpoints without an answer at which that region was last seen.
func (t *regionTally) listSilentEndpoints() map[string][]string {
	addresses := make(map[string][]string)
	for address, regionID := range t.lastSeenIDs {
		if !t.hasAnswered[address] {
			addresses[regionID] = append(addresses[regionID], address)
		}
	}
	return addresses
}

// hasOtherRegion reports whether a node has answered for another region than regionID.
func (t *regionTally) hasOtherRegion(regionID string) bool {
	return len(t.identities) > len(t.nodes[regionID])
}

// describeAmbiguity accepts an empty cachedID.
func (t *regionTally) describeAmbiguity(cachedID string) error {
	var regions []string
	if cachedID != "" && t.nodes[cachedID] == nil {
		regions = append(regions, fmt.Sprintf("region %q is that of the cached map and answers nowhere", cachedID))
	}
	for _, regionID := range slices.Sorted(maps.Keys(t.nodes)) {
		regions = append(regions, fmt.Sprintf("region %q has %d of %d endpoints and answers at %s",
			regionID, len(t.endpoints[regionID]), t.endpointCount, formatAddresses(t.nodes[regionID])))
	}
	silentEndpoints := t.listSilentEndpoints()
	for _, regionID := range slices.Sorted(maps.Keys(silentEndpoints)) {
		regions = append(regions, fmt.Sprintf("region %q can run at the silent endpoints %s",
			regionID, formatAddresses(silentEndpoints[regionID])))
	}
	return fmt.Errorf("%w: %s. Stop the nodes of the other region, correct the endpoints, or pin the region ID",
		ErrAmbiguousRegion, strings.Join(regions, "; "))
}

func formatAddresses(addresses []string) string {
	addresses = slices.Sorted(slices.Values(addresses))
	if len(addresses) > maxListedCount {
		addresses = append(addresses[:maxListedCount], "...")
	}
	return strings.Join(addresses, ", ")
}
