package recovery

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// A discarded majority can commit entries for as long as it is cut off, so its last entry does not show
// since when a later incarnation has had other states. Each fence records that time as a peerpb.Fork.

// maxForkCount bounds the size of a fence.
const maxForkCount = 8

// listLaterForks returns the forks of all incarnations after incarnation. One without a time replaces unknown ones.
func (s cellInventory) listLaterForks(incarnation uint64) []*peerpb.Fork {
	if !s.isSuperseded(incarnation) {
		return nil
	}
	forks := slices.DeleteFunc(s.listForks(), func(fork *peerpb.Fork) bool { return fork.Incarnation <= incarnation })
	if len(forks) == 0 || forks[0].PreviousIncarnation > incarnation {
		return []*peerpb.Fork{{}}
	}
	return forks
}

// listForks returns nil if the latest incarnation has no fence, because an earlier release has started it.
func (s cellInventory) listForks() []*peerpb.Fork {
	if s.findNewestDescriptor().GetIncarnation() > s.fence.GetIncarnation() {
		return nil
	}
	return slices.Clone(s.fence.GetForks())
}

// newFork describes an incarnation that continues the state of sourceIncarnation at sourceTime, which is zero
// if it is unknown. That state can have garbage records since it has forked from any later incarnation.
func (s cellInventory) newFork(
	sourceIncarnation uint64, sourceTime time.Time, retention *cellindexv1.RetentionSettings,
) *peerpb.Fork {
	fork := &peerpb.Fork{Retention: retention}
	for _, later := range s.listLaterForks(sourceIncarnation) {
		if later.Time == nil {
			return fork
		}
		if later.Time.AsTime().Before(sourceTime) {
			sourceTime = later.Time.AsTime()
		}
	}
	if !sourceTime.IsZero() {
		fork.Time = timestamppb.New(sourceTime)
	}
	return fork
}

// appendFork returns the forks of the fence of incarnation.
func (s cellInventory) appendFork(incarnation uint64, fork *peerpb.Fork) []*peerpb.Fork {
	fork = fork.CloneVT()
	fork.Incarnation = incarnation
	fork.PreviousIncarnation = max(s.fence.GetIncarnation(), s.findNewestDescriptor().GetIncarnation())
	forks := append(s.listForks(), fork)
	return forks[max(len(forks)-maxForkCount, 0):]
}
