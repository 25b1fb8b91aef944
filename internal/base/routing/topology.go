package routing

import (
	"cmp"
	"maps"
	"slices"
)

// MinDomainCount is the number of failure domains that a cell needs to survive the loss of any one.
const MinDomainCount = 3

// DomainLevel is a kind of failure domain. Each domain lies in one domain of the level before it.
type DomainLevel int

// The levels, outermost first.
const (
	ZoneLevel DomainLevel = iota
	RackLevel
	DomainLevelCount
)

func (l DomainLevel) String() string { return [...]string{"zone", "rack"}[l] }

// Domain is a set of nodes that can fail together. Name is empty for the nodes without a zone.
type Domain struct {
	Level DomainLevel
	Name  string
}

func (d Domain) String() string { return d.Level.String() + " " + d.Name }

// Compare orders domains by level, and then by the length of their names, so rack-2 precedes rack-10.
func (d Domain) Compare(other Domain) int {
	return cmp.Or(int(d.Level-other.Level), len(d.Name)-len(other.Name), cmp.Compare(d.Name, other.Name))
}

// GetDomainName returns the zone or rack of n, as n spells it.
func (n Node) GetDomainName(level DomainLevel) string { return [...]string{n.Zone, n.Rack}[level] }

// NodeRoles names the nodes on which no data cell may depend.
type NodeRoles struct {
	IsControlOnly map[string]bool
	// IsDrained has the nodes that hold no replica and receive none, so that an operator may stop them.
	IsDrained map[string]bool
}

// CanHostData reports whether the role of node allows replicas of data cells.
func (r NodeRoles) CanHostData(node string) bool { return !r.IsDrained[node] && !r.IsControlOnly[node] }

// Topology assigns nodes to their failure domains. All spellings of a name give the
// same Domain, which has the first spelling. A Topology is immutable.
type Topology struct {
	domainsByNode map[string][DomainLevelCount]Domain
	// dataZones and controlZones have a node that can host such a cell.
	dataZones, controlZones map[Domain]bool
}

// NewTopology returns the topology of nodes.
func NewTopology(nodes []Node, roles NodeRoles) *Topology {
	t := &Topology{make(map[string][DomainLevelCount]Domain, len(nodes)), map[Domain]bool{}, map[Domain]bool{}}
	bySpelling, byNormalizedName := map[Domain]Domain{}, map[Domain]Domain{}
	for _, node := range nodes {
		var domains [DomainLevelCount]Domain
		for level := range DomainLevelCount {
			spelled := Domain{level, node.GetDomainName(level)}
			if _, found := bySpelling[spelled]; !found {
				normalized := Domain{level, NormalizeDomainName(spelled.Name)}
				if _, found := byNormalizedName[normalized]; !found {
					byNormalizedName[normalized] = spelled
				}
				bySpelling[spelled] = byNormalizedName[normalized]
			}
			domains[level] = bySpelling[spelled]
		}
		t.domainsByNode[node.Name] = domains
		if node.Zone != "" && !roles.IsDrained[node.Name] {
			t.controlZones[domains[ZoneLevel]] = true
			if !roles.IsControlOnly[node.Name] {
				t.dataZones[domains[ZoneLevel]] = true
			}
		}
	}
	return t
}

// FindDomain returns the domain of node at level. An unknown node is alone in its domains.
func (t *Topology) FindDomain(node string, level DomainLevel) Domain {
	if domains, found := t.domainsByNode[node]; found {
		return domains[level]
	}
	return Domain{level, "of " + node}
}

// ListDomains returns the domains of levels, sorted.
func (t *Topology) ListDomains(levels ...DomainLevel) []Domain {
	found := map[Domain]bool{}
	for _, domains := range t.domainsByNode {
		for _, level := range levels {
			found[domains[level]] = true
		}
	}
	return slices.SortedFunc(maps.Keys(found), Domain.Compare)
}

// CountDataZones returns the number of zones that can host data cells.
func (t *Topology) CountDataZones() int { return len(t.dataZones) }

// ListProtectedLevels returns the levels at which cell must survive the loss of any
// one domain, outermost first. Zones are among them if enough zones can host it.
func (t *Topology) ListProtectedLevels(cell CellID) []DomainLevel {
	zones := t.dataZones
	if cell == ControlCell {
		zones = t.controlZones
	}
	if len(zones) >= MinDomainCount {
		return []DomainLevel{ZoneLevel, RackLevel}
	}
	return []DomainLevel{RackLevel}
}

// FindOuterDataLevel returns the outermost level that is protected for data cells.
func (t *Topology) FindOuterDataLevel() DomainLevel { return t.ListProtectedLevels(ControlCell + 1)[0] }

// CountInDomain returns how many of nodes lie in domain.
func (t *Topology) CountInDomain(nodes []string, domain Domain) (count int) {
	for _, node := range nodes {
		if t.FindDomain(node, domain.Level) == domain {
			count++
		}
	}
	return count
}

// SelectSpread returns up to count of candidates that share no rack with each other or with
// selected. It prefers the zone that has the fewest of those, and then the earlier candidate.
func (t *Topology) SelectSpread(candidates, selected []Node, count int) (added []Node) {
	counts := map[Domain]int{}
	addNode := func(node Node) {
		for level := range DomainLevelCount {
			counts[t.FindDomain(node.Name, level)]++
		}
	}
	for _, node := range selected {
		addNode(node)
	}
	for candidates = slices.Clone(candidates); len(added) < count; {
		candidates = slices.DeleteFunc(candidates, func(node Node) bool {
			return counts[t.FindDomain(node.Name, RackLevel)] > 0
		})
		if len(candidates) == 0 {
			break
		}
		best := slices.MinFunc(candidates, func(a, b Node) int {
			return counts[t.FindDomain(a.Name, ZoneLevel)] - counts[t.FindDomain(b.Name, ZoneLevel)]
		})
		addNode(best)
		added = append(added, best)
	}
	return added
}

// HasZones reports whether every node of m has a zone. The control cell publishes all of them or none.
func (m *Map) HasZones() bool {
	for _, node := range m.nodes {
		if node.Zone == "" {
			return false
		}
	}
	return true
}
