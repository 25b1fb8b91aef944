package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// registrationBatchDelay lets nodes that start together finish their address checks.
const registrationBatchDelay = 20 * time.Millisecond

// registration is a RegisterNode call that waits for the leader's goroutine.
type registration struct {
	node   routing.Node
	isNew  bool
	report *peerpb.NodeReport
	// result has room for its one value.
	result chan error
}

// RegisterNode implements peerpb.ControlServiceServer.
func (c *Controller) RegisterNode(
	ctx context.Context, request *peerpb.RegisterNodeRequest,
) (*peerpb.RegisterNodeResponse, error) {
	node := routing.ParseNode(request.Node)
	if node.Name == "" || node.Rack == "" || node.Address == "" {
		return nil, grpcstatus.Errorf(codes.InvalidArgument,
			"node has name %q, rack %q and address %q, expected all three", node.Name, node.Rack, node.Address)
	}
	current := c.leader.Load()
	if current == nil {
		return nil, newNotLeaderError()
	}
	report, err := checkAddress(ctx, c.config.Pool, node)
	if err != nil {
		return nil, err
	}
	call := registration{node, request.IsNew, report, make(chan error, 1)}
	return &peerpb.RegisterNodeResponse{}, submitCall(ctx, current, current.registrations, call, call.result)
}

// checkAddress keeps an address at which node does not answer out of the map. A wrong
// setting on every node would otherwise replace every address that clients have. It returns the node's report.
func checkAddress(ctx context.Context, pool *transport.Pool, node routing.Node) (*peerpb.NodeReport, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	connection, err := pool.Get(node.Address)
	if err != nil {
		return nil, err
	}
	client := peerpb.NewNodeServiceClient(connection)
	report, _ := client.GetNodeReport(ctx, &peerpb.GetNodeReportRequest{}, grpc.WaitForReady(true))
	if report.GetName() != node.Name {
		return nil, grpcstatus.Errorf(codes.FailedPrecondition,
			"%s does not answer at its advertised address %s", node.Name, node.Address)
	}
	return report, nil
}

// registerWaitingNodes answers first and every other waiting registration with one
// observation and one version of the map. Handling n nodes separately would
// take n² reports and n² deliveries of the map.
func (l *leader) registerWaitingNodes(ctx context.Context, first registration) error {
	batch := []registration{first}
	concurrent.Sleep(ctx, registrationBatchDelay)
	err := l.runStep(ctx, func(ctx context.Context) error {
		batch = appendWaiting(batch, l.registrations)
		var changedNodes []routing.Node
		listedNodes := l.routingMap.Nodes()
		batch = slices.DeleteFunc(batch, func(call registration) bool {
			node := locateNode(l.routingMap, call.node)
			refusal := cmp.Or(checkRegistration(l.region, call), checkLocation(listedNodes, changedNodes, node))
			if refusal != nil {
				call.result <- refusal
			} else if !isListed(l.routingMap, node) {
				changedNodes = append(changedNodes, node)
			}
			return refusal != nil
		})
		return l.updateState(ctx, func(state *peerpb.ControlState, change *routing.Change) {
			for _, node := range changedNodes {
				l.Logger.Info("registering a node", "name", node.Name, "rack", node.Rack, "address", node.Address)
				state.RemovedNodes = subtract(state.RemovedNodes, []string{node.Name})
			}
			change.SetNodes = changedNodes
		})
	})
	for _, call := range batch {
		call.result <- err
	}
	return err
}

func appendWaiting(batch []registration, queue <-chan registration) []registration {
	for {
		select {
		case call := <-queue:
			batch = append(batch, call)
		default:
			return batch
		}
	}
}

// locateNode returns the entry that a registration gives node. Any other rack or zone is left to recordLocations.
func locateNode(routingMap *routing.Map, node routing.Node) routing.Node {
	if listed, found := routingMap.Node(node.Name); found {
		node.Rack, node.Zone = listed.Rack, listed.Zone
	} else if !routingMap.HasZones() {
		node.Zone = ""
	}
	return node
}

func checkLocation(listedNodes, changedNodes []routing.Node, node routing.Node) error {
	if err := placement.CheckLocations(slices.Concat(listedNodes, changedNodes, []routing.Node{node})); err != nil {
		return grpcstatus.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}

func checkRegistration(r *region, call registration) error {
	node := call.node
	listed, found := r.routingMap.Node(node.Name)
	// Of two running processes, the one with more of the node's voters gets the name. The cells
	// then move the other's voters to it, so the result is stable.
	running := r.reports[node.Name]
	hasMoreVoters := call.report.HasMoreCurrentVoters(running, r.routingMap)
	switch regionID := call.report.RegionId; {
	case regionID != "" && regionID != r.routingMap.RegionID():
		return grpcstatus.Errorf(codes.FailedPrecondition,
			"%s belongs to region %q, expected %q: empty its data directory to join this region",
			node.Name, regionID, r.routingMap.RegionID())
	case !call.isNew && containsSorted(r.state.RemovedNodes, node.Name):
		return grpcstatus.Errorf(codes.FailedPrecondition,
			"%s was removed from the region: empty its data directory to join again", node.Name)
	case found && listed.Address != node.Address && running.GetAddress() == listed.Address && !hasMoreVoters:
		return grpcstatus.Errorf(codes.AlreadyExists, "another node named %s is running at %s",
			node.Name, listed.Address)
	}
	return nil
}
