package control

import (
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
	domains := listSelectedDomains(selector)
	for _, domain := range domains {
		if len(listNodesInDomains(routingMap, domain)) == 0 {
			return nil, grpcstatus.Errorf(codes.NotFound, "the region has no %v %q", domain.Level, domain.Name)
		}
	}
	if len(selector.GetNodes())+len(domains) == 0 {
		return nil, grpcstatus.Error(codes.InvalidArgument, "selector is empty, expected a node, a rack or a zone")
	}
	return union(selector.Nodes, listNodesInDomains(routingMap, domains...)), nil
}

func listSelectedDomains(selector *cellindexv1.NodeSelector) (domains []routing.Domain) {
	namesByLevel := [][]string{routing.ZoneLevel: selector.GetZones(), routing.RackLevel: selector.GetRacks()}
	for level, names := range namesByLevel {
		for _, name := range names {
			domains = append(domains, routing.Domain{Level: routing.DomainLevel(level), Name: name})
		}
	}
	return domains
}

func listNodesInDomains(routingMap *routing.Map, domains ...routing.Domain) (names []string) {
	for _, node := range routingMap.Nodes() {
		for _, domain := range domains {
			if name := node.GetDomainName(domain.Level); name != "" && routing.IsSameDomain(name, domain.Name) {
				names = append(names, node.Name)
			}
		}
	}
	return names
}
