package client

import (
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	reachabilityInterval = 3 * time.Second
	reachabilityTimeout  = 2 * time.Second
	// maxSuspectCount bounds the additional pings of a round, however many nodes are down.
	maxSuspectCount = 8
	// sampledCellCount cells are searched for nodes in the racks of suspects.
	sampledCellCount = 32
)

// reachabilityCheck finds the nodes that the client cannot reach, and tells those that it can.
// Calls would not show them: a follower gets none, and a leader is reached through a follower.
//
// A round pings the nodes of one random cell, which are in different racks, the suspects
// of the previous round, and a sample of their racks.
type reachabilityCheck struct {
	client *Client
	// suspects did not answer in the latest round.
	suspects []routing.Node
	// unreachableNodes are the suspects whose rack also had one in the round before.
	unreachableNodes []string
}

func (c *Client) checkReachability(ctx context.Context) {
	check := reachabilityCheck{client: c}
	for ticks := time.Tick(reachabilityInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			check.runRound(ctx)
		}
	}
}

func (r *reachabilityCheck) runRound(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	targets := r.chooseTargets(r.client.getMap())
	failures := make([]error, len(targets))
	var pings sync.WaitGroup
	for i, node := range targets {
		ping := &callpb.Call{UnreachableNodes: r.unreachableNodes}
		pings.Go(func() { failures[i] = r.client.sendPing(ctx, node, ping) })
	}
	pings.Wait()

	var suspects []routing.Node
	r.unreachableNodes = nil
	for i, node := range targets {
		if failures[i] == nil {
			continue
		}
		suspects = append(suspects, node)
		if r.isInSuspectRack(node) {
			r.unreachableNodes = append(r.unreachableNodes, node.Name)
		}
	}
	r.suspects = suspects[:min(len(suspects), maxSuspectCount)]
}

func (r *reachabilityCheck) isInSuspectRack(node routing.Node) bool {
	return slices.ContainsFunc(r.suspects, func(suspect routing.Node) bool { return suspect.Rack == node.Rack })
}

func (r *reachabilityCheck) chooseTargets(routingMap *routing.Map) []routing.Node {
	targets := make(map[routing.Node]bool)
	for _, suspect := range r.suspects {
		if node, found := routingMap.Node(suspect.Name); found {
			targets[node] = true
		}
	}
	for i := 0; len(r.suspects) > 0 && i < sampledCellCount; i++ {
		for _, node := range listNodesOfRandomCell(routingMap) {
			if len(targets) < maxSuspectCount && r.isInSuspectRack(node) {
				targets[node] = true
			}
		}
	}
	for _, node := range listNodesOfRandomCell(routingMap) {
		targets[node] = true
	}
	return slices.Collect(maps.Keys(targets))
}

func listNodesOfRandomCell(routingMap *routing.Map) []routing.Node {
	var key routing.Key
	binary.BigEndian.PutUint64(key[:], rand.Uint64())
	return routingMap.CellNodes(routingMap.Lookup(key.Start()).Cell)
}
