package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// Voter is one voting replica.
type Voter struct {
	Node string
	// Healthy is false if the replica is down, lagging, already reserved or of unknown state.
	Healthy bool
}

// CellHealth lists the voters of a cell. A cell in a joint configuration is
// described by two entries, one for each set of voters.
type CellHealth struct {
	ID     routing.CellID
	Voters []Voter
}

// Violation describes a cell that would be left without a majority.
type Violation struct {
	Cell                     routing.CellID
	VoterCount, HealthyCount int
	// RemainingCount is the number of healthy voters that would not stop.
	RemainingCount, RequiredCount int
}

// CheckStop returns the cells that have a voter on one of stopNodes, and no
// healthy majority without them. It evaluates the nodes as a set. An unhealthy
// voter counts too: a cell that is already down may need it to recover.
func CheckStop(cells []CellHealth, stopNodes []string) (violations []Violation) {
	isStopped := make(map[string]bool, len(stopNodes))
	for _, node := range stopNodes {
		isStopped[node] = true
	}
	for _, cell := range cells {
		counts := Violation{Cell: cell.ID, VoterCount: len(cell.Voters), RequiredCount: CountMajority(len(cell.Voters))}
		isAffected := false
		for _, voter := range cell.Voters {
			isAffected = isAffected || isStopped[voter.Node]
			if voter.Healthy {
				counts.HealthyCount++
			}
			if voter.Healthy && !isStopped[voter.Node] {
				counts.RemainingCount++
			}
		}
		if isAffected && counts.RemainingCount < counts.RequiredCount {
			violations = append(violations, counts)
		}
	}
	return violations
}

// searchRoundCount is the number of node orders that the two searches below try.
// Both problems are NP-hard, so their results are safe but not always optimal.
const searchRoundCount = 32

// LargestSafeSubset returns the largest subset of nodes that it finds to pass
// CheckStop, sorted. No further one of nodes can be added to it.
func LargestSafeSubset(cells []CellHealth, nodes []string) (largest []string) {
	index, random := newVoteIndex(cells), newSeededRandom()
	order := slices.Compact(slices.Sorted(slices.Values(nodes)))
	slices.SortStableFunc(order, index.compareVoteCounts)
	for range searchRoundCount {
		if subset, _ := index.selectSafe(order); len(subset) > len(largest) {
			largest = subset
		}
		random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	}
	slices.Sort(largest)
	return largest
}

// PlanWaves divides nodes into waves, each of which passes CheckStop when the earlier
// ones have restarted. The first wave is a single canary node. blocked lists the
// nodes that cannot stop even alone.
//
// Without zones the waves are few: in a healthy region at most one per rack. With zones,
// a whole zone would often pass, and its restart would cost as much as its failure.
// A wave then lies in one rack and has at most half of a zone, and the zones take turns.
func PlanWaves(cells []CellHealth, nodes []Node) (waves [][]string, blocked []string) {
	index, topology := newVoteIndex(cells), routing.NewTopology(describeLocations(nodes, isDrained))
	racks, zoneSizes := map[[routing.DomainLevelCount]string][]string{}, map[string]int{}
	for _, node := range nodes {
		var location [routing.DomainLevelCount]string
		for level := range location {
			location[level] = topology.FindDomain(node.Name, routing.DomainLevel(level)).Name
		}
		racks[location] = append(racks[location], node.Name)
		zoneSizes[location[routing.ZoneLevel]]++
	}
	var groups [][]string
	compareLocations := func(a, b [routing.DomainLevelCount]string) int { return slices.Compare(a[:], b[:]) }
	for _, location := range slices.SortedFunc(maps.Keys(racks), compareLocations) {
		maxWaveSize := (zoneSizes[location[routing.ZoneLevel]] + 1) / 2
		groups = slices.AppendSeq(groups, slices.Chunk(racks[location], maxWaveSize))
	}
	if topology.CountDataZones() == 0 {
		groups = [][]string{slices.Concat(groups...)}
	}
	for _, group := range groups {
		groupWaves, groupBlocked := index.findFewWaves(group)
		waves, blocked = append(waves, groupWaves...), append(blocked, groupBlocked...)
	}
	if len(waves) == 0 {
		return nil, blocked
	}
	return index.extractCanary(waves), blocked
}

// findFewWaves returns the smallest wave first.
func (x voteIndex) findFewWaves(nodes []string) (waves [][]string, blocked []string) {
	waves, blocked = x.partitionIntoWaves(nodes)
	random := newSeededRandom()
	// Partitioning again, with the nodes of each wave adjacent, never adds a wave.
	for round := 0; round < searchRoundCount && len(waves) > 1; round++ {
		shuffled := slices.Clone(waves)
		random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		waves, _ = x.partitionIntoWaves(slices.Concat(shuffled...))
	}
	for _, wave := range waves {
		slices.Sort(wave)
	}
	slices.SortFunc(
		waves, func(a, b []string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a[0], b[0])) },
	)
	return waves, blocked
}

// extractCanary starts waves with the node that has the most replicas. A node without
// data would pass whatever is wrong with the new build.
func (x voteIndex) extractCanary(waves [][]string) [][]string {
	canary := slices.MaxFunc(
		slices.Concat(waves...), func(a, b string) int { return x.dataCounts[a] - x.dataCounts[b] },
	)
	result := [][]string{{canary}}
	for _, wave := range waves {
		others := slices.DeleteFunc(wave, func(node string) bool { return node == canary })
		if len(others) > 0 {
			result = append(result, others)
		}
	}
	return result
}

func (x voteIndex) compareVoteCounts(a, b string) int {
	return cmp.Compare(len(x.votes[a]), len(x.votes[b]))
}

// voteIndex evaluates CheckStop incrementally.
type voteIndex struct {
	votes map[string][]vote
	// spareCounts holds, per cell, the number of healthy voters beyond a majority.
	spareCounts []int
	// dataCounts holds, per node, the number of voters of data cells.
	dataCounts map[string]int
}

type vote struct {
	cellIndex int
	// healthyCount is 1 for a healthy voter and 0 otherwise.
	healthyCount int
}

func newVoteIndex(cells []CellHealth) voteIndex {
	index := voteIndex{votes: map[string][]vote{}, dataCounts: map[string]int{}, spareCounts: make([]int, len(cells))}
	for cellIndex, cell := range cells {
		index.spareCounts[cellIndex] = -CountMajority(len(cell.Voters))
		for _, voter := range cell.Voters {
			if cell.ID != routing.ControlCell {
				index.dataCounts[voter.Node]++
			}
			added := vote{cellIndex: cellIndex}
			if voter.Healthy {
				added.healthyCount = 1
			}
			index.spareCounts[cellIndex] += added.healthyCount
			index.votes[voter.Node] = append(index.votes[voter.Node], added)
		}
	}
	return index
}

// selectSafe selects each node that can stop together with those selected before it.
func (x voteIndex) selectSafe(nodes []string) (selected, skipped []string) {
	spareCounts := slices.Clone(x.spareCounts)
	for _, node := range nodes {
		if slices.ContainsFunc(x.votes[node], func(v vote) bool { return spareCounts[v.cellIndex] < v.healthyCount }) {
			skipped = append(skipped, node)
			continue
		}
		selected = append(selected, node)
		for _, v := range x.votes[node] {
			spareCounts[v.cellIndex] -= v.healthyCount
		}
	}
	return selected, skipped
}

func (x voteIndex) partitionIntoWaves(nodes []string) (waves [][]string, blocked []string) {
	for {
		wave, skipped := x.selectSafe(nodes)
		if len(wave) == 0 {
			return waves, skipped
		}
		waves, nodes = append(waves, wave), skipped
	}
}
