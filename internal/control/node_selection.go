package control

import (
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// selectNodes returns the sorted names that selector selects. An unknown name
// fails the whole request.
func selectNodes(routingMap *routing.Map, selector *cellindexv1.NodeSelector) ([]string, error) {
	for _, name := range selector.GetNodes() {
		if _, found := routingMap.Node(name); !found {
			return nil, grpcstatus.Errorf(codes.NotFound, "the region has no node %q", name)
		}
	}
	for _, rack := range selector.GetRacks() {
		if len(listNodesInRacks(routingMap, rack)) == 0 {
			return nil, grpcstatus.Errorf(codes.NotFound, "the region has no rack %q", rack)
		}
	}
	if len(selector.GetNodes())+len(selector.GetRacks()) == 0 {
		return nil, grpcstatus.Error(codes.InvalidArgument, "selector is empty, expected a node or a rack")
	}
	return union(selector.Nodes, listNodesInRacks(routingMap, selector.Racks...)), nil
}

func listNodesInRacks(routingMap *routing.Map, racks ...string) (names []string) {
	for _, node := range routingMap.Nodes() {
		if slices.ContainsFunc(racks, func(rack string) bool { return routing.IsSameDomain(rack, node.Rack) }) {
			names = append(names, node.Name)
		}
	}
	return names
}
