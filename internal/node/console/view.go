package console

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/security"
)

const (
	// maxRowCount limits each table, so that the page stays short with 1,000 nodes.
	maxRowCount = 10
	// maxLargeTileCount is the number of cells or nodes above which tiles shrink.
	maxLargeTileCount = 300
	loadLevelCount    = 4
	// maxAlternativeCount limits the links to the consoles of other nodes.
	maxAlternativeCount = 5
)

// view is the input of the page template.
type view struct {
	*cellindexv1.RegionStatus

	Time                                 time.Time
	IsLarge                              bool
	ServingCellCount, ReachableNodeCount int
	CallsPerSecond, FailedCallFraction   float64
	OverloadingAccountCount              int

	// Location is nil if Lookup is empty, or if it is invalid for the reason LookupError.
	Lookup      string
	LookupError error
	Location    *cellindexv1.AccountLocation

	BackupState, BackupLag string
	ShownBackupErrors      []string

	ShownProblems   []*cellindexv1.Problem
	Operations      *cellindexv1.ListOperationsResponse
	ShownActivities []status.Activity
	ActivityCount   int
	// CellsByCondition names the cells that are not healthy.
	CellsByCondition map[string]nameList
	BusiestCells     []*cellindexv1.CellStatus
	BusiestBuckets   []bucketRow
	// Zones has one entry without a name in a region without zones.
	Zones        []zoneView
	ZoneFailure  string
	DrainedNodes []string
	// Alternatives are nodes in different failure domains that also serve the console.
	Alternatives []routing.Node

	peakCallsPerSecond float64
	// severities holds the worst problem of each cell and node.
	severities map[string]cellindexv1.Health
}

type zoneView struct {
	Name  string
	Racks []status.DomainStatus
}

type bucketRow struct {
	*peerpb.BucketLoad
	Cell routing.CellID
}

// DescribeKeys returns the range of a partition. Quoting escapes the characters that change the direction of text.
func (r bucketRow) DescribeKeys() string {
	switch start, end := r.Bucket.GetStartKey(), r.Bucket.GetEndKey(); {
	case start == "" && end == "":
		return "all"
	case start == "":
		return fmt.Sprintf("below %.80q", end)
	case end == "":
		return fmt.Sprintf("from %.80q", start)
	default:
		return fmt.Sprintf("from %.80q, below %.80q", start, end)
	}
}

// nameList prints at most maxRowCount names.
type nameList []string

func (l nameList) String() string {
	if len(l) > maxRowCount {
		return fmt.Sprintf("%s and %d more", l[:maxRowCount], len(l)-maxRowCount)
	}
	return strings.Join(l, ", ")
}

func newView(snapshot status.Snapshot, lookup string, hidesKeys bool) *view {
	busiestBuckets := listBusiestBuckets(snapshot)
	if hidesKeys {
		snapshot.Status = security.HideObjectKeys(snapshot.Status)
		snapshot.Operations = security.HideObjectKeys(snapshot.Operations)
		for i, row := range busiestBuckets {
			busiestBuckets[i].BucketLoad = security.HideObjectKeys(row.BucketLoad)
		}
	}
	region, activities := snapshot.Status, listActivities(snapshot)
	v := &view{
		RegionStatus:    region,
		Time:            snapshot.Time.UTC(),
		IsLarge:         max(len(region.Cells), len(region.Nodes)) > maxLargeTileCount,
		Lookup:          strings.TrimSpace(lookup),
		Operations:      snapshot.Operations,
		ShownActivities: limitRows(activities),
		ActivityCount:   len(activities),
		BusiestBuckets:  busiestBuckets,
		Alternatives:    listAlternatives(region),
	}
	account, bucket, err := status.ParseLookup(v.Lookup)
	if err == nil {
		v.Location = status.LocateAccount(snapshot.Map, region, account, bucket)
	}
	v.LookupError = err
	v.BackupState, v.BackupLag = status.DescribeBackup(region.Retention)
	v.ShownBackupErrors = limitRows(region.Retention.GetBackupErrors())
	if calls := status.FindCalls(region.Calls, status.AllMethods); calls.GetCallsPerSecond() > 0 {
		v.FailedCallFraction = calls.FailedCallsPerSecond / calls.CallsPerSecond
	}
	v.summarizeProblems()
	v.summarizeCells()
	v.summarizeNodes()
	return v
}

func (v *view) summarizeProblems() {
	v.ShownProblems, v.severities = status.TruncateProblems(v.Problems), map[string]cellindexv1.Health{}
	for _, problem := range v.Problems {
		if problem.Code == status.CodeAccountOverloading {
			v.OverloadingAccountCount++
		} else {
			v.severities[problem.Subject] = max(v.severities[problem.Subject], problem.Severity)
		}
	}
}

func (v *view) summarizeCells() {
	v.CellsByCondition = map[string]nameList{}
	for _, cell := range v.Cells {
		if cell.Serving {
			v.ServingCellCount++
		}
		v.CallsPerSecond += cell.CallsPerSecond
		v.peakCallsPerSecond = max(v.peakCallsPerSecond, cell.CallsPerSecond)
		if condition := describeCondition(cell); condition != "" {
			v.CellsByCondition[condition] = append(v.CellsByCondition[condition], cell.Id)
		}
	}
	v.BusiestCells = limitRows(slices.SortedStableFunc(slices.Values(v.Cells), func(a, b *cellindexv1.CellStatus) int {
		return cmp.Compare(b.CallsPerSecond, a.CallsPerSecond)
	}))
}

func describeCondition(cell *cellindexv1.CellStatus) string {
	switch {
	case !cell.Serving:
		return "Unavailable"
	case cell.RefusesWrites:
		return "Refusing writes"
	case cell.Health == cellindexv1.Health_HEALTH_DEGRADED:
		return "Degraded"
	case cell.OverloadingAccount != "":
		return "Overloaded"
	}
	return ""
}

func (v *view) summarizeNodes() {
	for _, node := range v.Nodes {
		if node.Reachable {
			v.ReachableNodeCount++
		}
		if node.Drained {
			v.DrainedNodes = append(v.DrainedNodes, node.Name)
		}
	}
	for _, zone := range status.GroupByDomain(v.Nodes, routing.ZoneLevel) {
		v.Zones = append(v.Zones, zoneView{zone.Name, status.GroupByDomain(zone.Nodes, routing.RackLevel)})
	}
	v.ZoneFailure = status.DescribeZoneFailure(v.RegionStatus)
}

// listAlternatives returns nodes with their HTTP addresses.
func listAlternatives(region *cellindexv1.RegionStatus) []routing.Node {
	var nodes []routing.Node
	for _, node := range region.Nodes {
		if node.HttpAddress != "" && node.Name != region.Observer {
			nodes = append(nodes, routing.Node{
				Name: node.Name, Rack: node.Rack, Zone: node.Zone, Address: node.HttpAddress,
			})
		}
	}
	return routing.NewTopology(nodes, routing.NodeRoles{}).SelectSpread(nodes, nil, maxAlternativeCount)
}

// ClassifyCell returns the classes of a cell's tile. Its shade is relative to the busiest cell.
func (v *view) ClassifyCell(cell *cellindexv1.CellStatus) string {
	loadLevel := int(loadLevelCount * cell.CallsPerSecond / (v.peakCallsPerSecond + 1))
	return fmt.Sprintf("%s load-%d", status.FormatHealth(max(cell.Health, v.severities[cell.Id])), loadLevel)
}

// ClassifyNode returns the class of a node's tile.
func (v *view) ClassifyNode(node *cellindexv1.NodeStatus) string {
	switch _, hasProblem := v.severities[node.Name]; {
	case node.Drained:
		return "drained"
	case !node.Reachable:
		return "unavailable"
	case hasProblem || node.UnreachableByClients:
		return "degraded"
	}
	return "healthy"
}

func limitRows[Row any](rows []Row) []Row { return rows[:min(len(rows), maxRowCount)] }

func listBusiestBuckets(snapshot status.Snapshot) (rows []bucketRow) {
	for _, node := range snapshot.Reports {
		for _, replica := range node.Replicas {
			for _, bucket := range replica.Cell.GetLoad().GetBusiestBuckets() {
				rows = append(rows, bucketRow{bucket, routing.CellID(replica.CellId)})
			}
		}
	}
	slices.SortFunc(rows, func(a, b bucketRow) int {
		return cmp.Compare(b.ReadsPerSecond+b.WritesPerSecond, a.ReadsPerSecond+a.WritesPerSecond)
	})
	return limitRows(rows)
}
