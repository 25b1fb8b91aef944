package scenario

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// Selector names the hosts of an action. docs/contributing/layouts.md lists its forms.
type Selector string

const (
	// everyServer adds the backup host to all nodes.
	everyServer Selector = "servers"
	// anyProxy is one of the nodes that forward calls.
	anyProxy Selector = "proxy"
)

// parseCell returns the cell of "cell:CELL".
func (s Selector) parseCell() (cell routing.CellID, isCell bool) {
	name, isCell := strings.CutPrefix(string(s), "cell:")
	cell, err := routing.ParseCellID(name)
	return cell, isCell && err == nil
}

// parseLeader returns the bucket of "leader:ACCOUNT/BUCKET".
func (s Selector) parseLeader() (account, bucket string, isLeader bool) {
	name, isLeader := strings.CutPrefix(string(s), "leader:")
	account, bucket, hasBucket := strings.Cut(name, "/")
	return account, bucket, isLeader && hasBucket
}

// dependsOnRegion reports whether the host list alone cannot resolve s.
func (s Selector) dependsOnRegion() bool {
	_, isCell := s.parseCell()
	_, _, isLeader := s.parseLeader()
	return isCell || isLeader || s == anyProxy
}

// selectHosts resolves a selector that does not depend on the region.
func (s Selector) selectHosts(hosts Hosts) (Hosts, error) {
	dataNodes, controlNodes := hosts.filterByRole(roleData), hosts.filterByRole(roleControl)
	racks, zones := hosts.groupDataNodesByRack(), hosts.groupNodesByZone()
	kind, argument, _ := strings.Cut(string(s), ":")
	number, _ := strconv.Atoi(argument)
	var selected Hosts
	switch {
	case s == everyServer:
		selected = hosts.filterByRole(roleData, roleControl, roleBackup)
	case s == "all":
		selected = hosts.filterByRole(roleData, roleControl)
	case Role(s) == roleData || Role(s) == roleControl:
		selected = hosts.filterByRole(Role(s))
	case number < 1:
	case kind == "rack" && number <= len(racks):
		selected = racks[number-1]
	case kind == "zone" && number <= len(zones):
		selected = zones[number-1]
	case kind == "node" && number <= len(dataNodes):
		selected = dataNodes[number-1 : number]
	case kind == "control" && number <= len(controlNodes):
		selected = controlNodes[number-1 : number]
	case kind == "percent" && number <= 100:
		selected = dataNodes[:(len(dataNodes)*number+99)/100]
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("nodes is %q, which selects no host; expected all, data, control, control:N, zone:N, "+
			"rack:1 to rack:%d, node:1 to node:%d, percent:1 to percent:100, "+
			"or for a process fault proxy, cell:CELL or leader:ACCOUNT/BUCKET", s, len(racks), len(dataNodes))
	}
	return selected, nil
}

// isSelected reports whether selector includes this host now. Only the nodes of a
// selected cell ask for the status, because that queries every node of the region.
func (e *executor) isSelected(ctx context.Context, selector Selector) (bool, error) {
	if !selector.dependsOnRegion() {
		selected, err := selector.selectHosts(e.Hosts)
		return slices.Contains(selected, e.self), err
	}
	if e.self.Role != roleData || !e.server.isRunning() {
		return false, nil
	}
	if selector == anyProxy {
		return e.isForwarding(ctx)
	}
	region, err := e.connectClient(ctx, e.self.formatAddress(e.Port))
	if err != nil {
		return false, err
	}
	defer region.Close()
	cell, _ := selector.parseCell()
	account, bucket, isLeader := selector.parseLeader()
	if isLeader {
		cell = region.Locate(account, bucket)
	}
	isSelf := func(node routing.Node) bool { return node.Name == e.self.Name }
	isMember := slices.ContainsFunc(routing.MustParseMap(region.Map()).CellNodes(cell), isSelf)
	if !isMember || !isLeader {
		return isMember, nil
	}
	status, err := e.fetchStatus(ctx)
	if err != nil {
		return false, err
	}
	return devcluster.FindCell(status, cell.String()).GetLeader() == e.self.Name, nil
}
