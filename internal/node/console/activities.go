package console

import (
	"fmt"
	"maps"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

// listActivities puts the work of the cells themselves before the activities that have ended.
func listActivities(snapshot status.Snapshot) []status.Activity {
	activities := status.ListActivities(snapshot.Operations)
	endedIndex := slices.IndexFunc(activities, status.Activity.HasEnded)
	if endedIndex < 0 {
		endedIndex = len(activities)
	}
	return slices.Insert(activities, endedIndex, listReplicaActivities(snapshot.Reports)...)
}

// listReplicaActivities returns the replicas that are recovering or being copied.
func listReplicaActivities(reports status.Reports) (activities []status.Activity) {
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		for _, replica := range reports[name].Replicas {
			cell, descriptor := routing.CellID(replica.CellId), replica.Status.GetCell()
			added := descriptor.FindMember(descriptor.GetReplacement().GetNewReplicaId())
			if replica.State != peerpb.ReplicaReport_RUNNING {
				activities = append(activities, status.Activity{
					ID:      "recovery",
					Subject: fmt.Sprintf("%s on %s", cell, name),
					State:   status.ActivityRunning,
					Detail:  status.FormatEnum(replica.State) + ": " + replica.Detail,
				})
			} else if replica.Status.GetServing() && added != nil {
				activities = append(activities, status.Activity{
					ID:      "copy",
					Subject: fmt.Sprintf("%s to %s", cell, added.Node),
					State:   status.ActivityRunning,
					Detail:  "role of the new replica: " + status.FormatEnum(added.Role),
				})
			}
		}
	}
	return activities
}
