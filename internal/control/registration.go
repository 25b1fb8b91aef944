package control

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// registration is a RegisterNode call that waits for the leader's goroutine.
type registration struct {
	node  routing.Node
	isNew bool
	// result has room for its one value.
	result chan error
}

// RegisterNode implements peerpb.ControlServiceServer.
func (c *Controller) RegisterNode(ctx context.Context, request *peerpb.RegisterNodeRequest) (*peerpb.RegisterNodeResponse, error) {
	node := routing.Node{Name: request.Node.GetName(), Rack: request.Node.GetRack(), Address: request.Node.GetAddress()}
	if node.Name == "" || node.Rack == "" || node.Address == "" {
		return nil, grpcstatus.Errorf(codes.InvalidArgument, "node has name %q, rack %q and address %q, expected all three", node.Name, node.Rack, node.Address)
	}
	current := c.leader.Load()
	if current == nil {
		return nil, newNotLeaderError()
	}
	call := registration{node, request.IsNew, make(chan error, 1)}
	return &peerpb.RegisterNodeResponse{}, submit(ctx, current, current.registrations, call, call.result)
}

// registerWaitingNodes answers first and every other waiting registration with one
// observation and one version of the map. Handling n nodes separately would
// take n² reports and n² deliveries of the map.
func (l *leader) registerWaitingNodes(ctx context.Context, first registration) error {
	batch := []registration{first}
	err := l.runStep(ctx, func(ctx context.Context) error {
		batch = appendWaiting(batch, l.registrations)
		batch = slices.DeleteFunc(batch, func(call registration) bool {
			refusal := l.checkRegistration(call)
			if refusal != nil {
				call.result <- refusal
			}
			return refusal != nil
		})
		return l.update(ctx, func(state *peerpb.ControlState, change *routing.Change) {
			for _, call := range batch {
				if node := call.node; !isListed(l.routingMap, node) {
					l.Logger.Info("registering a node", "name", node.Name, "rack", node.Rack, "address", node.Address)
					state.RemovedNodes = subtract(state.RemovedNodes, []string{node.Name})
					change.SetNodes = append(change.SetNodes, node)
				}
			}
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

func (l *leader) checkRegistration(call registration) error {
	node := call.node
	listed, found := l.routingMap.Node(node.Name)
	changesRack := found && !routing.IsSameRack(listed.Rack, node.Rack)
	switch {
	case !call.isNew && containsSorted(l.state.RemovedNodes, node.Name):
		return grpcstatus.Errorf(codes.FailedPrecondition, "%s was removed from the region: empty its data directory to join again", node.Name)
	case found && listed.Address != node.Address && l.reports[node.Name].GetAddress() == listed.Address:
		return grpcstatus.Errorf(codes.AlreadyExists, "another node named %s is running at %s", node.Name, listed.Address)
	case changesRack && l.countReplicas([]string{node.Name}) > 0:
		return grpcstatus.Errorf(codes.FailedPrecondition, "rack of %s is %q, expected %q: drain the node before changing its rack", node.Name, node.Rack, listed.Rack)
	}
	return nil
}
