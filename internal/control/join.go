package control

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

const (
	minJoinRetryDelay = 250 * time.Millisecond
	maxJoinRetryDelay = 8 * time.Second
	joinTimeout       = 10 * time.Second
)

// Seeds are nodes of the region to join. RegionID, if set, excludes those of other regions.
type Seeds struct {
	Addresses []string
	RegionID  string
}

// KeepRegistered registers self with the control cell whenever the node's map
// does not list it at its address, until ctx ends. A node without a map finds the
// control cell through seeds, and receives the map once it is accepted.
func (c *Controller) KeepRegistered(ctx context.Context, self routing.Node, seeds Seeds) {
	// The caller outlives an attempt, so that a silent address does not use up each one.
	caller := peer.NewCaller(c.config.Pool)
	for delay := minJoinRetryDelay; ; delay = min(2*delay, maxJoinRetryDelay) {
		routingMap, replaced := c.config.Maps.Watch()
		if isListed(routingMap, self) {
			if err := concurrent.WaitForClose(ctx, replaced); err != nil {
				return
			}
			delay = minJoinRetryDelay
			continue
		}
		// Early failures are normal while a region is starting.
		err := c.registerNode(ctx, caller, self, routingMap, seeds)
		if err != nil && delay == maxJoinRetryDelay {
			c.config.Logger.Warn("node is not registered with the control cell", "error", err)
		}
		if !concurrent.Sleep(ctx, delay) {
			return
		}
	}
}

// isListed ignores the rack and the zone, which recordLocations takes from the node's reports.
func isListed(routingMap *routing.Map, node routing.Node) bool {
	if routingMap == nil {
		return false
	}
	listed, _ := routingMap.Node(node.Name)
	return listed.Address == node.Address
}

func (c *Controller) registerNode(
	ctx context.Context, caller *peer.Caller, self routing.Node, routingMap *routing.Map, seeds Seeds,
) (err error) {
	request := &peerpb.RegisterNodeRequest{Node: self.Proto(), IsNew: routingMap == nil}
	// The control cell may have moved since the node stored its map.
	routingMap, err = c.fetchNewerMap(ctx, routingMap, seeds)
	if routingMap == nil {
		return err
	}
	// A listed node that has lost its disk needs no control cell to return.
	if isListed(routingMap, self) {
		return c.config.Maps.Set(routingMap)
	}
	ctx, cancel := context.WithTimeout(mapstore.WithRegion(ctx, routingMap.RegionID()), joinTimeout)
	defer cancel()
	target := peer.TargetIn(routingMap, routing.ControlCell)
	target.AttemptTimeout = joinTimeout
	if !request.IsNew {
		// This node may lead the control cell, at an address that only this call can publish.
		others := slices.DeleteFunc(target.Nodes, func(node routing.Node) bool { return node.Name == self.Name })
		target.Nodes = append([]routing.Node{self}, others...)
	}
	_, err = peer.CallLeader(ctx, caller, target,
		func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.RegisterNodeResponse, error) {
			return peerpb.NewControlServiceClient(connection).RegisterNode(ctx, request)
		},
	)
	return err
}

// fetchNewerMap returns the first map of the seeds that is newer than known, or else known.
// If known is nil, it returns a map of the seeds' region, or nil.
func (c *Controller) fetchNewerMap(ctx context.Context, known *routing.Map, seeds Seeds) (*routing.Map, error) {
	if known == nil && len(seeds.Addresses) > 0 {
		ctx, cancel := context.WithTimeout(ctx, joinTimeout)
		defer cancel()
		choice, err := mapstore.RegionSearch{
			Pool: c.config.Pool, Endpoints: seeds.Addresses, RegionID: seeds.RegionID, FailsFast: true,
		}.ChooseRegion(ctx)
		return choice.Map, err
	}
	if known == nil {
		return nil, nil
	}
	fetched := mapstore.Open(mapstore.Config{})
	err := fetched.Set(known)
	for i := 0; i < len(seeds.Addresses) && fetched.Current() == known; i++ {
		err = fetched.RefreshFrom(ctx, c.config.Pool, seeds.Addresses[i])
	}
	return fetched.Current(), err
}
