package client

import (
	"context"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
)

// assignServerShare counts a request that a router or node forwards for the cell that it waits for,
// so that one cell cannot hold the whole memory budget of that server.
func (c *Client) assignServerShare(ctx context.Context, request *cellindexv1.Request) error {
	reservation := requestlimit.FindReservation(ctx)
	if reservation == nil {
		return nil
	}
	var destination requestlimit.Destination
	if !spansCells(request) {
		key := c.computeKey(request)
		destination.Cell, _ = c.routes.lookupOwner(key)
		destination.MappedCell = c.getMap().Lookup(key.Start()).Cell
	}
	return reservation.AssignShare(destination, request.Account())
}
