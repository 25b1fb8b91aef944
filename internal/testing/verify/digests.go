package verify

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/verify/check"
)

const (
	scrubRetryDelay         = 200 * time.Millisecond
	nodesPerConcurrentScrub = 3
)

// CheckReplicas scrubs every cell and reports those whose replicas differ. It
// repeats a scrub that a replica does not answer, until ctx ends.
func CheckReplicas(ctx context.Context, routes *routing.Map, dialer transport.Dialer) (violations []check.Violation) {
	pool := transport.NewPool(dialer)
	defer pool.Close()
	cells := routes.Cells()
	errs := make([]error, len(cells))
	var group errgroup.Group
	group.SetLimit(1 + len(routes.Nodes())/nodesPerConcurrentScrub)
	for i, cell := range cells {
		group.Go(func() error {
			errs[i] = compareDigests(ctx, pool, cell.ID, routes.Nodes())
			return nil
		})
	}
	_ = group.Wait()
	for i, cell := range cells {
		if err := errs[i]; err != nil {
			violations = append(violations, check.Violation{
				Guarantee: check.ReplicaEquality, Subject: cell.ID.String(), Message: err.Error(),
			})
		}
	}
	return violations
}

func compareDigests(ctx context.Context, pool *transport.Pool, cell routing.CellID, nodes []routing.Node) error {
	for attempt := 0; ; attempt++ {
		conn, err := pool.Get(nodes[attempt%len(nodes)].Address)
		if err != nil {
			return err
		}
		recoveryService := cellindexv1.NewRecoveryServiceClient(conn)
		response, err := recoveryService.ScrubCell(ctx, &cellindexv1.ScrubCellRequest{Cell: cell.String()})
		digests := map[string]bool{}
		for _, replica := range response.GetReplicas() {
			digests[replica.Digest] = true
		}
		lacksDigest := digests[""]
		delete(digests, "")
		switch {
		case len(digests) > 1:
			return fmt.Errorf("digests differ: %v", response)
		case response.GetConsistent() && !lacksDigest:
			return nil
		case !concurrent.Sleep(ctx, scrubRetryDelay):
			return fmt.Errorf("not every replica reported a digest: %v: %w", response, cmp.Or(err, ctx.Err()))
		}
	}
}
