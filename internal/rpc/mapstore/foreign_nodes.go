package mapstore

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const foreignNodeCheckInterval = time.Second

// foreignRegionIDs has the region of each address at which a node of another region answered last.
// A RegionSearch receives it with the map, and applies it to the endpoints that are silent.
type foreignRegionIDs map[string]string

// loadForeignNodes starts empty after a failure, because the node's calls find the foreign nodes again.
func (s *Store) loadForeignNodes() {
	regionIDs := foreignRegionIDs{}
	s.foreignNodes.Store(&regionIDs)
	if s.config.ForeignNodesFile == nil {
		return
	}
	content, err := s.config.ForeignNodesFile.ReadContent()
	if err == nil {
		err = json.Unmarshal(content, &regionIDs)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		s.config.Logger.Warn("ignoring the unreadable list of foreign nodes", "error", err)
	}
}

// DetectForeignNode records the region of the node at address, if it differs from that of s.
// Call it after that node has refused a call of its peer.
func (s *Store) DetectForeignNode(ctx context.Context, pool *transport.Pool, address string) {
	current := s.Current()
	if current == nil || (*s.foreignNodes.Load())[address] != "" || !hasNodeAt(current, address) {
		return
	}
	update, err := requestMap(ctx, pool, address, s.newRequest())
	if regionID := update.GetFull().GetRegionId(); err == nil && regionID != "" && regionID != current.RegionID() {
		s.config.Logger.Warn("a node of another region runs at an address of the routing map",
			"address", address, "other_region", regionID)
		s.updateForeignNodes(func(regionIDs foreignRegionIDs) { regionIDs[address] = regionID })
	}
}

// RunForeignNodeChecks keeps the recorded regions current until ctx ends. It sends nothing while there is none.
func (s *Store) RunForeignNodeChecks(ctx context.Context, pool *transport.Pool) {
	for concurrent.Sleep(ctx, foreignNodeCheckInterval) {
		var checks sync.WaitGroup
		for address, regionID := range s.listForeignNodes() {
			checks.Go(func() { s.checkForeignNode(ctx, pool, address, regionID) })
		}
		checks.Wait()
	}
}

func (s *Store) checkForeignNode(ctx context.Context, pool *transport.Pool, address, knownID string) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	// A node of knownID has no newer map, so only another sends one.
	update, _ := requestMap(ctx, pool, address, &cellindexv1.GetRoutingMapRequest{
		KnownRegionId: knownID, KnownVersion: &cellindexv1.RoutingMapVersion{ControlEpoch: math.MaxUint64},
	})
	switch regionID := update.GetFull().GetRegionId(); regionID {
	case "", knownID:
	case s.Current().RegionID():
		s.updateForeignNodes(func(regionIDs foreignRegionIDs) { delete(regionIDs, address) })
	default:
		s.updateForeignNodes(func(regionIDs foreignRegionIDs) { regionIDs[address] = regionID })
	}
}

func hasNodeAt(routingMap *routing.Map, address string) bool {
	return slices.ContainsFunc(routingMap.Nodes(), func(node routing.Node) bool { return node.Address == address })
}

// updateForeignNodes publishes the change after the write, and also if that fails.
func (s *Store) updateForeignNodes(update func(foreignRegionIDs)) {
	s.saveSlot <- struct{}{}
	defer func() { <-s.saveSlot }()
	regionIDs := maps.Clone(*s.foreignNodes.Load())
	update(regionIDs)
	defer s.foreignNodes.Store(&regionIDs)
	if s.config.ForeignNodesFile == nil {
		return
	}
	content, err := json.Marshal(regionIDs)
	if err == nil {
		err = s.config.ForeignNodesFile.WriteContent(content)
	}
	if err != nil {
		s.config.Logger.Error("failed to persist the list of foreign nodes", "error", err)
	}
}

// listForeignNodes omits the addresses that have left the map, at which no call would find a change.
func (s *Store) listForeignNodes() foreignRegionIDs {
	regionIDs := maps.Clone(*s.foreignNodes.Load())
	current := s.Current()
	maps.DeleteFunc(regionIDs, func(address, _ string) bool { return current == nil || !hasNodeAt(current, address) })
	return regionIDs
}
