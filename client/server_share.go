package client

import (
	"context"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
)

// shareCheckInterval is how long a deletion can count for a cell that has answered it.
const shareCheckInterval = 250 * time.Millisecond

// assignServerShare counts a request that a router or node forwards for the cell that it waits for,
// so that one cell cannot hold the whole memory budget of that server.
func (c *Client) assignServerShare(ctx context.Context, forwarded *call) error {
	reservation := requestlimit.FindReservation(ctx)
	if reservation == nil {
		return nil
	}
	var destination requestlimit.Destination
	if !isAccountListing(forwarded.request) {
		destination = c.describeDestination(forwarded)
	}
	return reservation.AssignShare(destination, forwarded.account)
}

// describeDestination requires a call that has not started.
func (c *Client) describeDestination(forwarded *call) requestlimit.Destination {
	return requestlimit.Destination{Cell: forwarded.cell, MappedCell: c.getMap().Lookup(forwarded.position).Cell}
}

// moveShareToWaitingParts counts a forwarded deletion for a cell that it still waits for, until ctx ends. If the
// share of each is used up, it cancels the parts, all of which have then waited for shareCheckInterval.
func (d *splitDeletion) moveShareToWaitingParts(
	ctx context.Context, reservation *requestlimit.Reservation, cancelParts context.CancelFunc,
) {
	tryMoveShare := func(destination requestlimit.Destination) bool { return reservation.MoveShare(destination) == nil }
	for concurrent.Sleep(ctx, shareCheckInterval) {
		d.mutex.Lock()
		waiting := slices.Clone(d.waitingDestinations)
		d.mutex.Unlock()
		if len(waiting) > 0 && !slices.ContainsFunc(waiting, tryMoveShare) {
			cancelParts()
		}
	}
}
