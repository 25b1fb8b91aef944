package metrics

import (
	"cmp"
	"encoding/json"
	"net/http"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/status"
)

// targetGroup is an element of Prometheus's HTTP service discovery.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// Discovery lists the nodes of the region for Prometheus. The zero value is usable.
type Discovery struct {
	mutex sync.Mutex
	// httpAddresses keeps a node listed while it does not answer, until it is removed.
	httpAddresses map[string]string
}

// ServeTargets is a status.SnapshotHandler.
func (d *Discovery) ServeTargets(response http.ResponseWriter, _ *http.Request, snapshot status.Snapshot) {
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(d.listTargets(snapshot.Status.Nodes)) // Only the connection can fail.
}

func (d *Discovery) listTargets(nodes []*cellindexv1.NodeStatus) []targetGroup {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	groups, addresses := []targetGroup{}, map[string]string{}
	for _, node := range nodes {
		if address := cmp.Or(node.HttpAddress, d.httpAddresses[node.Name]); address != "" {
			addresses[node.Name] = address
			labels := map[string]string{"node": node.Name, "rack": node.Rack}
			if node.Zone != "" {
				labels["zone"] = node.Zone
			}
			groups = append(groups, targetGroup{[]string{address}, labels})
		}
	}
	d.httpAddresses = addresses
	return groups
}
