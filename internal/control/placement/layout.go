package placement

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// ErrNoCapacity reports that no node may take a replica.
var ErrNoCapacity = errors.New("no eligible node")

// Node is a possible host of replicas.
type Node struct {
	Name, Rack, Zone string
	// IsControlOnly and IsDrained are those of routing.NodeRoles.
	IsControlOnly, IsDrained bool
	IsUnreachable            bool
	// Accepting is false for a node that must get no new replica.
	Accepting bool
	FreeBytes int64
	// MaxReplicaCount is 0 for no limit.
	MaxReplicaCount int
	ProtocolVersion uint32
	// CoreCount defaults to 1.
	CoreCount float64
	// A cell with more work than WorkLimit is hot on the node. It is 0 for no limit.
	WorkLimit float64
	// IsSaturated keeps RelieveCell from choosing the node.
	IsSaturated bool
}

// CellPlacement is the placement of one cell.
type CellPlacement struct {
	ID    routing.CellID
	Nodes []string
	// LeavingNode has the replica that a running copy replaces. It is not among Nodes.
	LeavingNode string
	// SizeBytes is the disk space of one replica.
	SizeBytes int64
	Leader    string
	// Work counts on each replica, since any of them may serve the reads or become the leader.
	Work float64
	// Pinned keeps evictions and FindRebalance from moving the cell's replicas.
	Pinned bool
	// ProtocolVersion is the lowest that a node of the cell may have.
	ProtocolVersion uint32
}

type nodeState struct {
	Node
	domainIDs [routing.DomainLevelCount]int
	cells     []*cellState
	// penalty is set by scoreNodes.
	penalty int
	// weight is the node's relative share of the replicas.
	weight float64
	// fillOffset staggers large nodes. They would otherwise take replicas at the same times, and so of the same cells.
	fillOffset float64
	// work is the sum over cells. hotWork is that over the hot ones, including those that are leaving.
	work, hotWork     float64
	hasLeavingReplica bool
}

type cellState struct {
	// CellPlacement.Nodes is unused; members replaces it.
	CellPlacement
	members []*nodeState
	// No domain at protectedLevels may gain more than a minority of the members.
	protectedLevels []routing.DomainLevel
	// recentMembers are set by MarkRecentCopy.
	recentMembers []*nodeState
	// sharedCount is 0 outside visitOverlaps.
	sharedCount int
}

// Layout is a working copy of a region's placement. Its decisions take the
// earlier ones into account. It is not safe for concurrent use.
type Layout struct {
	replicaCount, minoritySize int
	topology                   *routing.Topology
	domainIDs                  map[routing.Domain]int
	// counts is the buffer of countReplicasByDomain.
	counts replicaCounts
	// checkedCellCount is the position of BreakUpMajority in cells.
	checkedCellCount int
	nodes            []*nodeState
	cells            []*cellState
	nodesByName      map[string]*nodeState
	cellsByID        map[routing.CellID]*cellState
	// penalized lists the nodes whose penalty is not 0.
	penalized []*nodeState
	// random breaks ties. It has a fixed seed.
	random *rand.Rand
}

// NewLayout copies a placement. replicaCount is the size of a complete cell. A
// node that only cells name is taken to be in domains of its own, and not accepting.
func NewLayout(nodes []Node, cells []CellPlacement, replicaCount int) *Layout {
	l := &Layout{
		replicaCount: replicaCount,
		minoritySize: GetMinoritySize(replicaCount),
		topology:     routing.NewTopology(describeLocations(nodes, isDrained)),
		domainIDs:    map[routing.Domain]int{},
		nodesByName:  make(map[string]*nodeState, len(nodes)),
		cellsByID:    make(map[routing.CellID]*cellState, len(cells)),
		random:       newSeededRandom(),
	}
	for _, node := range nodes {
		l.addNode(node)
	}
	for _, cell := range cells {
		state := &cellState{CellPlacement: cell, protectedLevels: l.topology.ListProtectedLevels(cell.ID)}
		l.addCell(state)
		for _, name := range cell.Nodes {
			if l.nodesByName[name] == nil {
				l.addNode(Node{Name: name})
			}
			node := l.nodesByName[name]
			node.FreeBytes += cell.SizeBytes // attach subtracts it again.
			attachReplica(state, node)
		}
		if node := l.nodesByName[cell.LeavingNode]; node != nil {
			node.hotWork += node.filterHotWork(cell.Work)
			node.hasLeavingReplica = true
		}
	}
	l.assignWeights(len(cells))
	return l
}

func newSeededRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 1)) }

func (l *Layout) addNode(node Node) {
	node.MaxReplicaCount = cmp.Or(node.MaxReplicaCount, math.MaxInt32)
	node.CoreCount, node.WorkLimit = cmp.Or(node.CoreCount, 1), cmp.Or(node.WorkLimit, math.Inf(1))
	state := &nodeState{Node: node, domainIDs: l.findDomainIDs(node.Name)}
	l.nodes, l.nodesByName[node.Name] = append(l.nodes, state), state
}

func (l *Layout) addCell(cell *cellState) {
	l.cells, l.cellsByID[cell.ID] = append(l.cells, cell), cell
}

func attachReplica(cell *cellState, node *nodeState) {
	cell.members, node.cells = append(cell.members, node), append(node.cells, cell)
	node.FreeBytes -= cell.SizeBytes
	node.work += cell.Work
	node.hotWork += node.filterHotWork(cell.Work)
}

func detachReplica(cell *cellState, node *nodeState) {
	cell.members = slices.DeleteFunc(cell.members, func(member *nodeState) bool { return member == node })
	node.cells = slices.DeleteFunc(node.cells, func(hosted *cellState) bool { return hosted == cell })
	node.FreeBytes += cell.SizeBytes
	node.work -= cell.Work
}

func (c *cellState) listNodeNames() []string {
	names := make([]string, len(c.members))
	for i, member := range c.members {
		names[i] = member.Name
	}
	return names
}

// Cells returns the current placement.
func (l *Layout) Cells() []CellPlacement {
	cells := make([]CellPlacement, len(l.cells))
	for i, cell := range l.cells {
		cells[i] = cell.CellPlacement
		cells[i].Nodes = cell.listNodeNames()
	}
	return cells
}

// PlaceCell adds a cell and returns its nodes. An error leaves the layout unchanged.
func (l *Layout) PlaceCell(id routing.CellID, sizeBytes int64) ([]string, error) {
	return l.PlaceBusyCell(id, sizeBytes, 0)
}

// PlaceBusyCell is PlaceCell for a cell whose work is known.
func (l *Layout) PlaceBusyCell(id routing.CellID, sizeBytes int64, work float64) ([]string, error) {
	return l.placeNewCell(CellPlacement{ID: id, SizeBytes: sizeBytes, Work: work}, false)
}

// PlaceRestoredCell is PlaceCell for a cell whose state needs nodes of at least protocolVersion.
// It does not wait for a zone or rack that is down.
func (l *Layout) PlaceRestoredCell(id routing.CellID, protocolVersion uint32) ([]string, error) {
	return l.placeNewCell(CellPlacement{ID: id, ProtocolVersion: protocolVersion}, true)
}

func (l *Layout) placeNewCell(placement CellPlacement, isRestored bool) ([]string, error) {
	if l.cellsByID[placement.ID] != nil {
		return nil, fmt.Errorf("place %v: the cell already exists", placement.ID)
	}
	cell := &cellState{CellPlacement: placement, protectedLevels: l.topology.ListProtectedLevels(placement.ID)}
	if isRestored {
		cell.protectedLevels = l.listReachableLevels(placement.ID)
	}
	for len(cell.members) < l.replicaCount {
		target := l.chooseNode(cell, nil, anyLoad)
		if target == nil && isRestored {
			target = l.chooseNodeWhileRacksAreDown(cell)
		}
		if target == nil {
			err := l.explainNoCapacity(cell, nil)
			for len(cell.members) > 0 {
				detachReplica(cell, cell.members[0])
			}
			return nil, err
		}
		attachReplica(cell, target)
	}
	l.addCell(cell)
	return cell.listNodeNames(), nil
}

// Replace moves the replica of a cell off oldNode, or adds a replica if oldNode
// is empty, and returns its new node. An error leaves the layout unchanged.
func (l *Layout) Replace(id routing.CellID, oldNode string) (newNode string, err error) {
	cell, source := l.cellsByID[id], l.nodesByName[oldNode]
	if cell == nil || oldNode != "" && !slices.Contains(cell.members, source) {
		return "", fmt.Errorf("replace the replica of %v on node %q: there is none", id, oldNode)
	}
	lacksReplicas := source == nil && len(cell.members) < routing.MinDomainCount
	if lacksReplicas {
		cell.protectedLevels = l.listReachableLevels(id)
	}
	target := l.chooseNode(cell, source, anyLoad)
	if target == nil && lacksReplicas {
		target = l.chooseNodeWhileRacksAreDown(cell)
	}
	if target == nil && source != nil && l.isInMajorityDomain(cell, source) {
		criteria := anyLoad
		criteria.allowsSourceDomains = true
		target = l.chooseNode(cell, source, criteria)
	}
	if target == nil {
		return "", l.explainNoCapacity(cell, source)
	}
	moveReplica(cell, source, target)
	return target.Name, nil
}

// PinCell sets CellPlacement.Pinned, if the cell exists.
func (l *Layout) PinCell(id routing.CellID) {
	if cell := l.cellsByID[id]; cell != nil {
		cell.Pinned = true
	}
}

// moveReplica adds a replica if source is nil.
func moveReplica(cell *cellState, source, target *nodeState) {
	if source != nil {
		detachReplica(cell, source)
	}
	attachReplica(cell, target)
}

// nodeCriteria restricts the nodes that may take a replica.
type nodeCriteria struct {
	// With the replica, a node's fill must be below fillLimit.
	fillLimit     float64
	minFreeBytes  int64
	allowsHotNode bool
	// allowsSourceDomains lets a cell whose majority cannot leave a domain be repaired within it.
	allowsSourceDomains bool
}

// anyLoad prefers a node on which no cell is hot, but takes any other over none.
var anyLoad = nodeCriteria{fillLimit: math.Inf(1), allowsHotNode: true}

// chooseNode returns the best node that meets criteria to
// join cell in place of source, which may be nil. It returns nil if none is
// eligible. It sets the penalty of every node, including source.
func (l *Layout) chooseNode(cell *cellState, source *nodeState, criteria nodeCriteria) (best *nodeState) {
	l.scoreNodes(cell, source)
	counts, tieCount := l.countReplicasByDomain(cell, source), 0
	if criteria.allowsSourceDomains {
		for _, id := range source.domainIDs {
			counts[id] = min(counts[id], l.minoritySize-1)
		}
	}
	for _, node := range l.nodes {
		order, fill, hotLoad := -1, node.getFill(1), node.getHotLoad(cell.Work)
		if fill >= criteria.fillLimit || node.FreeBytes < criteria.minFreeBytes ||
			(hotLoad > 0 && !criteria.allowsHotNode) {
			continue
		}
		if best != nil {
			order = cmp.Or(
				node.penalty-best.penalty,
				counts.compareNodes(node, best),
				cmp.Compare(hotLoad, best.getHotLoad(cell.Work)),
				cmp.Compare(fill+node.fillOffset, best.getFill(1)+best.fillOffset),
			)
		}
		if order > 0 || l.checkEligibility(node, cell, counts) != eligible {
			continue
		}
		if order < 0 {
			tieCount = 0
		}
		tieCount++
		if l.random.IntN(tieCount) == 0 {
			best = node
		}
	}
	return best
}

type eligibility int

const (
	eligible eligibility = iota
	notAccepting
	alreadyMember
	// These two are in the order of routing.DomainLevel.
	zoneAtLimit
	rackAtLimit
	insufficientSpace
	nodeAtLimit
	outdatedBuild
	eligibilityCount
)

func (l *Layout) checkEligibility(node *nodeState, cell *cellState, counts replicaCounts) eligibility {
	switch {
	case slices.Contains(cell.members, node):
		return alreadyMember
	case !node.Accepting:
		return notAccepting
	}
	for _, level := range cell.protectedLevels {
		if counts[node.domainIDs[level]] >= l.minoritySize {
			return zoneAtLimit + eligibility(level)
		}
	}
	switch {
	case node.FreeBytes < cell.SizeBytes:
		return insufficientSpace
	case len(node.cells) >= node.MaxReplicaCount:
		return nodeAtLimit
	case node.ProtocolVersion < cell.ProtocolVersion:
		return outdatedBuild
	}
	return eligible
}

func (l *Layout) explainNoCapacity(cell *cellState, source *nodeState) error {
	var counts [eligibilityCount]int
	domainCounts := l.countReplicasByDomain(cell, source)
	for _, node := range l.nodes {
		counts[l.checkEligibility(node, cell, domainCounts)]++
	}
	var limits string
	for _, level := range cell.protectedLevels {
		limits += fmt.Sprintf("%d are in a %v that has its limit of %d of the cell's %d replicas, ",
			counts[zoneAtLimit+eligibility(level)], level, l.minoritySize, l.replicaCount)
	}
	return fmt.Errorf("place a replica of %v: %w: of %d nodes, %d host the cell, %d accept no replicas, "+
		"%s%d have less than %d bytes free, "+
		"%d lack the memory or cores for another replica, and %d run an older build than the cell",
		cell.ID, ErrNoCapacity, len(l.nodes), counts[alreadyMember], counts[notAccepting],
		limits, counts[insufficientSpace], cell.SizeBytes,
		counts[nodeAtLimit], counts[outdatedBuild])
}
