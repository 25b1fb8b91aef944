package bootstrap

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// addSplitBucketRestores lists the bucket restores that only a comparison of partitions shows to be unfinished,
// because their backups end at different times. It adds each to the cell of its first partition.
func (r *regionRestore) addSplitBucketRestores() error {
	states, err := r.parseStates()
	if err != nil {
		return err
	}
	partitionsByKey, firstCells := map[routing.Key][]*peerpb.StagedPartition{}, map[routing.Key]routing.CellID{}
	for i, restored := range r.cells {
		for _, partition := range restored.partitions {
			key := routing.Key(partition.RoutingKey)
			if hasLaterOwner(states, states[i], routing.Position{Key: key, ObjectKey: partition.StartKey}) {
				continue
			}
			if partitionsByKey[key] = append(partitionsByKey[key], partition); partition.StartKey == "" {
				firstCells[key] = restored.ID
			}
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(partitionsByKey), routing.Key.Compare) {
		targetTime, isUnfinished := index.PredictUnfinishedRestore(partitionsByKey[key])
		if !isUnfinished {
			continue
		}
		firstCell, hasFirstPartition := firstCells[key]
		if !hasFirstPartition {
			firstCell = r.sourceMap.Lookup(key.Start()).Cell
		}
		isNamed := func(partition *peerpb.StagedPartition) bool { return partition.State.Exists }
		state := partitionsByKey[key][slices.IndexFunc(partitionsByKey[key], isNamed)].State
		isListed := func(listed *cellindexv1.RestoreBucketRequest) bool {
			return listed.Account == state.Account && listed.Bucket == state.Name
		}
		for i := range r.cells {
			if restored := &r.cells[i]; restored.ID == firstCell {
				restored.unfinishedRestores = append(slices.DeleteFunc(restored.unfinishedRestores, isListed),
					&cellindexv1.RestoreBucketRequest{
						Account: state.Account, Bucket: state.Name, Time: timestamppb.New(targetTime),
					})
			}
		}
	}
	return nil
}

// hasLaterOwner reports whether another of states owns position in a later epoch than owner.
func hasLaterOwner(states []ownership.ReplicaState, owner ownership.ReplicaState, position routing.Position) bool {
	epoch := owner.FindOwned(position).Epoch
	return slices.ContainsFunc(states, func(other ownership.ReplicaState) bool {
		record := other.FindOwned(position)
		return record != nil && record.Epoch > epoch
	})
}
