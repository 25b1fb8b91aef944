package routing

import (
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// A program before protocol version 5 knows no boundary inside a bucket. The fields that it reads
// therefore route each split bucket as a whole to the cell of its first partition.

// encodeEntries returns the wire form of t.
func (t table) encodeEntries() (entries []*cellindexv1.RoutingEntry) {
	for i := range t {
		current := &t[i]
		if current.start.ObjectKey == "" {
			entries = append(entries, &cellindexv1.RoutingEntry{
				First:           slices.Clone(current.start.Key[:]),
				Cell:            uint32(current.cell),
				Epoch:           uint64(current.epoch),
				MoveDestination: uint32(current.moveDestination),
			})
			continue
		}
		bucket, sharedSize := entries[len(entries)-1], countSharedBytes(t[i-1].start.ObjectKey, current.start.ObjectKey)
		bucket.Boundaries = append(bucket.Boundaries, &cellindexv1.RoutingBoundary{
			SharedSize:      uint32(sharedSize),
			Suffix:          []byte(current.start.ObjectKey[sharedSize:]),
			Cell:            uint32(current.cell),
			Epoch:           uint64(current.epoch),
			MoveDestination: uint32(current.moveDestination),
		})
	}
	return entries
}

// appendPartitions appends the partitions into which boundaries divide bucket.
func appendPartitions(routes []Route, bucket Route, boundaries []*cellindexv1.RoutingBoundary) ([]Route, error) {
	if len(boundaries) > 0 && bucket.Span.First != bucket.Span.Last {
		return nil, fmt.Errorf("span %s has boundaries, expected a single bucket", bucket.Span)
	}
	current := bucket
	for _, boundary := range boundaries {
		previousKey, sharedSize := current.Span.StartKey, boundary.GetSharedSize()
		if sharedSize > uint32(len(previousKey)) {
			return nil, fmt.Errorf("boundary shares %d bytes with a key of %d bytes", sharedSize, len(previousKey))
		}
		objectKey := previousKey[:sharedSize] + string(boundary.GetSuffix())
		if err := CheckBoundary(objectKey); err != nil {
			return nil, err
		}
		if objectKey <= previousKey {
			return nil, fmt.Errorf("boundary %q does not follow boundary %q", objectKey, previousKey)
		}
		current.Span.EndKey = objectKey
		routes = append(routes, current)
		current = Route{
			Span:            Span{First: bucket.Span.First, Last: bucket.Span.Last, StartKey: objectKey},
			Cell:            CellID(boundary.GetCell()),
			Epoch:           Epoch(boundary.GetEpoch()),
			MoveDestination: CellID(boundary.GetMoveDestination()),
		}
	}
	return append(routes, current), nil
}

// encodeChangedRoutes sets the routes of delta.
func encodeChangedRoutes(delta *cellindexv1.RoutingMapDelta, routes []Route) {
	hasPartition := slices.ContainsFunc(routes, func(route Route) bool { return route.Span.IsPartial() })
	for _, route := range routes {
		if hasPartition {
			delta.ExactRoutes = append(delta.ExactRoutes, route.Proto())
		}
		var hasBuckets bool
		if route.Span, hasBuckets = route.Span.ListedBuckets(); hasBuckets {
			delta.SetRoutes = append(delta.SetRoutes, route.Proto())
		}
	}
}

func getChangedRoutes(delta *cellindexv1.RoutingMapDelta) []*cellindexv1.Route {
	if len(delta.ExactRoutes) > 0 {
		return delta.ExactRoutes
	}
	return delta.SetRoutes
}
