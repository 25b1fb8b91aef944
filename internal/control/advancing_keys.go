package control

import (
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/balancer"
)

const (
	// ineffectiveSplitDelay bounds the splits of keys with an advancing prefix, such as a time in seconds.
	// A boundary divides their sample, but all later calls are on one side of it.
	ineffectiveSplitDelay = time.Minute
	// A split is ineffective if its other partitions together have at most this fraction of the calls of one.
	ineffectiveSplitFraction = 0.05
)

// followsIneffectiveSplit reports whether span has nearly all the calls that a recent split should have divided.
func (b *partitionBalancer) followsIneffectiveSplit(span routing.Span, excess balancer.Excess) bool {
	if excess.Resource == balancer.Records {
		return false
	}
	maxCallRate := ineffectiveSplitFraction * excess.Bucket.Usage[balancer.CallsPerSecond]
	return slices.ContainsFunc(b.state.Operations, func(operation *cellindexv1.Operation) bool {
		if len(operation.Parts) == 0 || operation.State != cellindexv1.Operation_SUCCEEDED ||
			time.Since(operation.StartTime.AsTime()).Abs() > ineffectiveSplitDelay {
			return false
		}
		divided := b.getChangedSpan(operation)
		if !divided.Overlaps(span) {
			return false
		}
		callRate, isKnown := b.sumOtherCallRates(divided, span)
		return isKnown && callRate <= maxCallRate
	})
}

// sumOtherCallRates returns an upper bound of the calls per second on the partitions of divided other than omitted.
func (b *partitionBalancer) sumOtherCallRates(divided, omitted routing.Span) (callRate float64, isKnown bool) {
	partitions := b.describePartitions()
	for _, route := range b.routingMap.ListPartitions(omitted.First) {
		if route.Span == omitted || !route.Span.Overlaps(divided) {
			continue
		}
		partition, isReported := partitions[route.Span.Start()]
		if !isReported {
			return 0, false
		}
		callRate += partition.Usage[balancer.CallsPerSecond]
	}
	return callRate, true
}
