package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// nodeStartTimeout is how long "maintenance end" waits for a node that is unable to serve.
	nodeStartTimeout = 20 * time.Second
	// minUptimeSeconds keeps a process that crashes after each start from passing.
	minUptimeSeconds   = 3
	healthCheckTimeout = 2 * time.Second
	// leaderReturnTimeout bounds the wait for leaders, which a pause or uneven cells can keep from returning.
	leaderReturnTimeout = 10 * time.Second
)

func newMaintenanceEndCommand(env *environment) *cobra.Command {
	var options waitOptions
	request := &cellindexv1.ReleaseNodesRequest{Kind: cellindexv1.Operation_MAINTENANCE}
	command := &cobra.Command{
		Use:   "end",
		Short: "Release the permission to stop nodes",
		Long: `Release the reservation of the selected nodes, and wait until they serve and their
replicas have caught up. While other nodes have slow calls, also wait up to 10s
until the selected ones have taken leaders back. The command fails (exit code 1)
if a node is down or unable to serve for 20s, so that a rollout stops. Such a node
is treated as failed, and repaired.

Without --id, the command is refused (exit code 3) if the reservation may be
another operator's: it was begun with --id, or another "maintenance begin" without
--id has ended or was refused for the node in the last 12 hours.`,
		Example: "  cellindex maintenance end --rack rack-7 --id OPS-1234",
	}
	options.addFlags(command.Flags())
	command.Flags().StringVar(&request.OperationId, "id", "", "`ID` of the reservation")
	return selectNodes(env, command, func(ctx context.Context, selector *cellindexv1.NodeSelector) error {
		request.Selector = selector
		released, err := releaseNodes(ctx, env, request)
		if err != nil {
			return err
		}
		wave := &releasedWave{env: env, pool: env.newPool(), nodes: released.Nodes, lastServingTime: time.Now()}
		defer wave.pool.Close()
		return options.waitUntil(ctx, env, wave.pollProgress)
	})
}

// releasedWave watches the nodes of an ended maintenance.
type releasedWave struct {
	env   *environment
	pool  *transport.Pool
	nodes []string
	// lastServingTime is the release, or the last poll that found no failure.
	lastServingTime time.Time
	// caughtUpTime is the first poll that found neither a failure nor a lagging replica.
	caughtUpTime time.Time
}

func (w *releasedWave) pollProgress(ctx context.Context) (progress string, isDone bool, err error) {
	region, err := w.env.fetchStatus(ctx)
	if err != nil {
		return "", false, err
	}
	failures, laggingCount := w.findNodeFailures(ctx, region), 0
	for _, cell := range append(region.Cells, region.Control) {
		for _, replica := range cell.Replicas {
			switch {
			case replica.Healthy || !slices.Contains(w.nodes, replica.Node):
			case slices.Contains([]string{"quarantined", "stalled", "disconnected"}, replica.State):
				failures[replica.Node] = fmt.Sprintf("its replica of %s is %s", cell.Id, replica.State)
			default:
				laggingCount++
			}
		}
	}
	if len(failures) == 0 {
		w.lastServingTime = time.Now()
		if laggingCount > 0 {
			return fmt.Sprintf("%d replicas are catching up", laggingCount), false, nil
		}
		if count := w.countNodesAwaitingLeaders(region, time.Now()); count > 0 {
			return fmt.Sprintf("%d nodes are taking leaders back", count), false, nil
		}
		return "0 replicas are catching up", true, nil
	}
	var lines []string
	for _, node := range slices.Sorted(maps.Keys(failures)) {
		lines = append(lines, fmt.Sprintf("%s does not serve: %s", node, failures[node]))
	}
	progress = strings.Join(lines, "\n")
	if time.Since(w.lastServingTime) > nodeStartTimeout {
		err = fmt.Errorf("the reservation has ended, but after %s:\n%s", nodeStartTimeout, progress)
	}
	return progress, false, err
}

// countNodesAwaitingLeaders returns 0 from leaderReturnTimeout after its first call.
func (w *releasedWave) countNodesAwaitingLeaders(region *cellindexv1.RegionStatus, now time.Time) (nodeCount int) {
	w.caughtUpTime = cmp.Or(w.caughtUpTime, now)
	for _, node := range region.Nodes {
		if node.LacksLeaders && slices.Contains(w.nodes, node.Name) && now.Sub(w.caughtUpTime) < leaderReturnTimeout {
			nodeCount++
		}
	}
	return nodeCount
}

// findNodeFailures also calls each node from here, as a client would.
func (w *releasedWave) findNodeFailures(ctx context.Context, region *cellindexv1.RegionStatus) map[string]string {
	failures := map[string]string{}
	var running []routing.Node
	for _, node := range region.Nodes {
		switch {
		case !slices.Contains(w.nodes, node.Name):
		case !node.Reachable:
			failures[node.Name] = "it is down"
		case node.UptimeSeconds < minUptimeSeconds:
			failures[node.Name] = "its process has only just started"
		case node.LocationRefusal != "":
			failures[node.Name] = "it " + node.LocationRefusal
		case node.DiskFull:
			failures[node.Name] = "its disk is full"
		default:
			running = append(running, routing.Node{Name: node.Name, Address: node.Address})
		}
	}
	isServing := peer.CallAll(ctx, w.pool, running, healthCheckTimeout, checkNodeHealth)
	for _, node := range running {
		if !isServing[node.Name] {
			failures[node.Name] = "it fails the health check at " + node.Address
		}
	}
	return failures
}

func checkNodeHealth(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (isServing bool, err error) {
	request := &grpc_health_v1.HealthCheckRequest{Service: cellindexv1.IndexService_ServiceDesc.ServiceName}
	response, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, request)
	return response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING, err
}
