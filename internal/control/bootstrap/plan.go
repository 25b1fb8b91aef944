package bootstrap

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/control"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// ValidateRequest checks the parameters that do not depend on the nodes.
func ValidateRequest(request *cellindexv1.InitializeRegionRequest) error {
	switch keepsReplicaCount := request.BackupUrl != "" && request.ReplicaCount == 0; {
	case len(request.Addresses) == 0:
		return errors.New("the list of node addresses is empty")
	case request.BackupUrl == "" && (request.CellCount < 1 || request.CellCount > control.MaxCellCount):
		return fmt.Errorf("cell count is %d, expected 1 to %d", request.CellCount, control.MaxCellCount)
	case request.ReplicaCount != 3 && request.ReplicaCount != 5 && !keepsReplicaCount:
		return fmt.Errorf("replica count is %d, expected 3 or 5", request.ReplicaCount)
	case request.BackupUrl != "":
		return blob.ValidateURL(request.BackupUrl)
	case request.ShardsPerAccount < 1 || request.ShardsPerAccount > routing.MaxShardsPerAccount:
		return fmt.Errorf("shards per account is %d, expected 1 to %d",
			request.ShardsPerAccount, routing.MaxShardsPerAccount)
	case request.GarbageGracePeriodNanoseconds < 0:
		return fmt.Errorf("garbage grace period is %s, expected at least 0s",
			time.Duration(request.GarbageGracePeriodNanoseconds))
	}
	return nil
}

// regionPlan is a function of the region ID, the request and the nodes, so a
// repeated call arrives at the same one.
type regionPlan struct {
	routingMap     *routing.Map
	replicasByNode map[string][]*peerpb.BootstrapReplicaRequest
	// restore is nil unless the region starts from a backup.
	restore *peerpb.InitialRestore
}

// planRegion requires nodes to be sorted by name.
func planRegion(request *cellindexv1.InitializeRegionRequest, nodes []*peerpb.NodeReport) (*regionPlan, error) {
	routingMap, err := newRoutingMap(request, nodes)
	if err != nil {
		return nil, err
	}
	effectsByCell, err := newInitialEffects(request, routingMap)
	if err != nil {
		return nil, err
	}
	return newRegionPlan(routingMap, effectsByCell, nodes), nil
}

func newRegionPlan(
	routingMap *routing.Map, effectsByCell map[routing.CellID]kv.Batch, nodes []*peerpb.NodeReport,
) *regionPlan {
	plan := &regionPlan{routingMap: routingMap, replicasByNode: map[string][]*peerpb.BootstrapReplicaRequest{}}
	versionByNode := map[string]uint32{}
	for _, node := range nodes {
		versionByNode[node.Name] = node.ProtocolVersion
	}
	for _, planned := range routingMap.Cells() {
		var members []*peerpb.Member
		for _, node := range routingMap.CellNodes(planned.ID) {
			members = append(members, &peerpb.Member{Node: node.Name, Rack: node.Rack, Address: node.Address})
		}
		order := &peerpb.BootstrapReplicaRequest{
			RegionId:       routingMap.RegionID(),
			Cell:           replica.NewDescriptor(planned.ID, members...),
			InitialEffects: effectsByCell[planned.ID],
		}
		order.Cell.ProtocolVersion = order.Cell.FindCommonProtocol(
			func(node string) uint32 { return versionByNode[node] },
		)
		for _, name := range planned.Nodes {
			plan.replicasByNode[name] = append(plan.replicasByNode[name], order)
		}
	}
	return plan
}

func newRoutingMap(
	request *cellindexv1.InitializeRegionRequest, nodes []*peerpb.NodeReport,
) (_ *routing.Map, err error) {
	config := routing.MapConfig{
		Version: routing.Version{ControlEpoch: 1, Sequence: 1},
		Routes:  routing.InitialRoutes(int(request.CellCount)),
	}
	for i, node := range nodes {
		if i > 0 && nodes[i-1].Name == node.Name {
			return nil, fmt.Errorf("the nodes at %s and %s are both named %q",
				nodes[i-1].Address, node.Address, node.Name)
		}
		config.Nodes = append(config.Nodes, node.ToRoutingNode())
	}
	if config.Cells, err = choosePlacement(request, nodes); err != nil {
		return nil, err
	}
	if config.RegionID, err = chooseRegionID(request, nodes, config.Cells); err != nil {
		return nil, err
	}
	seed := sha256.Sum256([]byte(config.RegionID))
	if config.Hasher, err = routing.NewHasher(seed[:routing.HashSeedSize], int(request.ShardsPerAccount)); err != nil {
		return nil, err
	}
	return routing.NewMap(config)
}

// chooseRegionID returns the ID of an interrupted call, or a new one. An ID ends
// with a fingerprint of the parameters and the placement, so a call with others is refused.
func chooseRegionID(
	request *cellindexv1.InitializeRegionRequest, nodes []*peerpb.NodeReport, cells []routing.Cell,
) (string, error) {
	fingerprint := sha256.New()
	fmt.Fprintln(fingerprint, request.CellCount, request.ReplicaCount, request.ShardsPerAccount,
		request.GarbageGracePeriodNanoseconds)
	fmt.Fprint(fingerprint, request.BackupUrl)
	for _, node := range nodes {
		fmt.Fprintln(fingerprint, node.Name, node.Rack, node.Address, node.ControlOnly)
	}
	for _, placed := range cells {
		fmt.Fprintln(fingerprint, placed.Nodes)
	}
	suffix := fmt.Sprintf("-%x", fingerprint.Sum(nil)[:4])
	for _, node := range nodes {
		if strings.HasSuffix(node.RegionId, suffix) {
			return node.RegionId, nil
		}
		if node.RegionId != "" {
			return "", fmt.Errorf(
				"an interrupted init with other nodes or parameters has used %s: "+
					"repeat that command, or empty the data directories",
				node.Name,
			)
		}
	}
	return strings.ToLower(rand.Text()) + suffix, nil
}

func newInitialEffects(
	request *cellindexv1.InitializeRegionRequest, routingMap *routing.Map,
) (_ map[routing.CellID]kv.Batch, err error) {
	effectsByCell, garbageGracePeriod := map[routing.CellID]kv.Batch{}, time.Duration(
		request.GarbageGracePeriodNanoseconds,
	)
	for route := range routingMap.Routes() {
		effectsByCell[route.Cell], err = cell.InitialEffects(route.Cell, garbageGracePeriod, route.Span)
		if err != nil {
			return nil, err
		}
	}
	effectsByCell[routing.ControlCell], err = control.InitialEffects(
		routingMap, int(request.ReplicaCount), garbageGracePeriod,
	)
	return effectsByCell, err
}
