package client

import (
	"context"

	"github.com/vokara/cellindex/internal/rpc/requestlimit"
)

// assignServerShare counts a request that a router or node forwards for the cell that it waits for,
// so that one cell cannot hold the whole memory budget of that server.
func (c *Client) assignServerShare(ctx context.Context, forwarded *call) error {
	reservation := requestlimit.FindReservation(ctx)
	if reservation == nil {
		return nil
	}
	var destination requestlimit.Destination
	if !isAccountListing(forwarded.request) {
		destination.Cell, destination.MappedCell = forwarded.cell, c.getMap().Lookup(forwarded.position).Cell
	}
	return reservation.AssignShare(destination, forwarded.account)
}
