package cell

import (
	"maps"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/index"
)

// maxRetentionExcess is by how much a wrong clock can lengthen a default retention. It exceeds
// the delay of a sample of PeerClocks.
const maxRetentionExcess = time.Minute

var errClocksDisagree = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "a default retention needs the time, "+
	"but the clocks of the cell's voters differ by over 1m and no third failure domain confirms one; "+
	"correct the wrong clock")

// PeerClocks estimates the wall clocks of some other failure domains, without a call.
type PeerClocks interface {
	// GetReachedTime returns a time that most of those domains have reached, or zero if none is known.
	GetReachedTime() time.Time
	// FindLatestTime returns the fastest clock of those that contain none of excludedNodes.
	FindLatestTime(excludedNodes []string) (_ time.Time, isKnown bool)
}

// correctSlowClock keeps a leader whose clock is behind from making new versions old enough to expire.
func (c *Config) correctSlowClock(wallTime time.Time) time.Time {
	if c.PeerClocks != nil {
		if reached := c.PeerClocks.GetReachedTime(); reached.After(wallTime) {
			return reached
		}
	}
	return wallTime
}

// verifyUpperBound lets other failure domains choose between the bounds, if the voters that have answered disagree.
// A default retention that starts too late can never be shortened. One that starts too early protects nothing,
// so the lower bound needs all of those domains.
func (c *Config) verifyUpperBound(bounds index.MajorityTime, timesByNode map[string]int64) (upperMs int64) {
	if bounds.UpperMs-bounds.LowerMs <= maxRetentionExcess.Milliseconds() {
		return bounds.UpperMs
	}
	if c.PeerClocks == nil {
		return index.UnknownUpperMs
	}
	estimate, isKnown := c.PeerClocks.FindLatestTime(slices.Collect(maps.Keys(timesByNode)))
	isNear := func(timeMs int64) bool {
		return isKnown && estimate.Sub(time.UnixMilli(timeMs)).Abs() < maxRetentionExcess/2
	}
	switch {
	case isNear(bounds.UpperMs):
		return bounds.UpperMs
	case isNear(bounds.LowerMs):
		return bounds.LowerMs
	default:
		return index.UnknownUpperMs
	}
}
