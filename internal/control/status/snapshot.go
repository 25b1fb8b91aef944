package status

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// SnapshotLifetime bounds the cost of the console and of Prometheus, whatever the
// number of viewers: each snapshot calls every node of the region.
const SnapshotLifetime = 2 * time.Second

// The sum of these timeouts is below the 5 s that deploy/prometheus.yaml gives a scrape.
const (
	maxSnapshotReportTimeout = 4 * time.Second
	minOperationsTimeout     = 750 * time.Millisecond
)

// Snapshot is the state of a region as one node saw it. Its users must not modify it.
type Snapshot struct {
	Time    time.Time
	Map     *routing.Map
	Reports Reports
	Status  *cellindexv1.RegionStatus
	// Operations is nil if the control cell did not answer.
	Operations *cellindexv1.ListOperationsResponse
}

// TakeSnapshot asks every node, and then the control cell if it serves.
func (s *Service) TakeSnapshot(ctx context.Context) (Snapshot, error) {
	startTime := time.Now()
	snapshot, err := s.observeNodes(ctx, maxSnapshotReportTimeout)
	if err == nil && snapshot.Status.Control.Serving {
		leader, _ := snapshot.Map.Node(snapshot.Status.Control.Leader)
		timeout := min(max(maxSnapshotReportTimeout-time.Since(startTime), minOperationsTimeout), reportTimeout)
		snapshot.Operations = peer.CallAll(
			ctx,
			s.Pool,
			[]routing.Node{leader},
			timeout,
			listOperations,
		)[leader.Name]
	}
	return snapshot, cmp.Or(err, ctx.Err())
}

func listOperations(
	ctx context.Context, _ routing.Node, connection *grpc.ClientConn,
) (*cellindexv1.ListOperationsResponse, error) {
	return cellindexv1.NewAdminServiceClient(connection).ListOperations(ctx, &cellindexv1.ListOperationsRequest{})
}

// SnapshotCache lets all HTTP requests share one snapshot per SnapshotLifetime.
type SnapshotCache struct {
	TakeSnapshot func(context.Context) (Snapshot, error)

	mutex  sync.Mutex
	latest Snapshot
}

// SnapshotHandler answers a request from a snapshot.
type SnapshotHandler func(http.ResponseWriter, *http.Request, Snapshot)

// NewHandler passes a recent snapshot to serve, or answers 503.
func (c *SnapshotCache) NewHandler(serve SnapshotHandler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		snapshot, err := c.loadSnapshot(request.Context())
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		serve(response, request, snapshot)
	}
}

func (c *SnapshotCache) loadSnapshot(ctx context.Context) (Snapshot, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.latest.Time) < SnapshotLifetime {
		return c.latest, nil
	}
	snapshot, err := c.TakeSnapshot(ctx)
	if err == nil {
		c.latest = snapshot
	}
	return snapshot, err
}
