package control

import (
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/status"
)

// The time constants of a loadAverage. It falls slowly because a new leader reports
// no load at first, so that each transfer would otherwise cause the next.
const (
	loadRiseTime = 8 * time.Second
	loadFallTime = time.Minute
)

type cellLoad struct {
	// callsPerSecond includes followerReadsPerSecond.
	callsPerSecond, followerReadsPerSecond float64
}

func (l cellLoad) add(other cellLoad) cellLoad {
	return cellLoad{l.callsPerSecond + other.callsPerSecond, l.followerReadsPerSecond + other.followerReadsPerSecond}
}

func (l cellLoad) scale(factor float64) cellLoad {
	return cellLoad{factor * l.callsPerSecond, factor * l.followerReadsPerSecond}
}

func getReportedLoad(cell *status.Cell) cellLoad {
	return cellLoad{cell.Status.CallsPerSecond, cell.Leader.GetCell().GetLoad().GetFollowerReadsPerSecond()}
}

// sumIncomingLoads returns, by destination, the load of the buckets that are moving.
// Counting it in advance moves other leaders off the destination's nodes, which need
// their cores for the copy, and then for the bucket's calls on cold caches.
func sumIncomingLoads(cells []*status.Cell, moves []*cellindexv1.Move) map[string]cellLoad {
	incoming := map[string]cellLoad{}
	for _, move := range moves {
		if !isMoveRunning(move) {
			continue
		}
		if index := slices.IndexFunc(cells, func(cell *status.Cell) bool { return cell.Status.Id == move.Source }); index >= 0 {
			incoming[move.Destination] = incoming[move.Destination].add(getMovingLoad(cells[index], move))
		}
	}
	return incoming
}

func getMovingLoad(source *status.Cell, move *cellindexv1.Move) cellLoad {
	total := getReportedLoad(source)
	for _, load := range source.Leader.GetCell().GetLoad().GetBusiestBuckets() {
		if load.Bucket.GetAccount() == move.Account && load.Bucket.GetName() == move.Bucket {
			return total.scale((load.ReadsPerSecond + load.WritesPerSecond) / max(total.callsPerSecond, 1))
		}
	}
	return cellLoad{}
}

// loadAverage is an exponential moving average of a cell's load.
type loadAverage struct {
	cellLoad
	updatedAt time.Time
}

func (a loadAverage) addSample(sample cellLoad, now time.Time) loadAverage {
	timeConstant := loadFallTime
	if sample.callsPerSecond > a.callsPerSecond {
		timeConstant = loadRiseTime
	}
	// The first sample has weight 1, so a new control leader does not take every cell for idle.
	weight := min(1, float64(now.Sub(a.updatedAt))/float64(timeConstant))
	return loadAverage{a.scale(1 - weight).add(sample.scale(weight)), now}
}
