package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/shell"
)

// The states of an Activity that has not ended.
const (
	ActivityRunning = "running"
	// ActivityStuck is the state of an activity that cannot proceed for the reason in its Detail.
	ActivityStuck = "stuck"
)

// Activity is an operation, move or repair, in words.
type Activity struct {
	ID, Subject, State, Detail string
	// TotalCount is 0 if the progress is unknown.
	DoneCount, TotalCount int64
	StartTime             time.Time
}

// HasEnded reports whether State is final.
func (a Activity) HasEnded() bool { return a.State != ActivityRunning && a.State != ActivityStuck }

// ListActivities returns the stuck activities, the running ones and the ended ones, each newest first.
func ListActivities(response *cellindexv1.ListOperationsResponse) (activities []Activity) {
	for _, operation := range response.GetOperations() {
		activities = append(activities, DescribeOperation(operation))
	}
	for _, move := range response.GetMoves() {
		activities = append(activities, describeMove(move))
	}
	for _, repair := range response.GetRepairs() {
		activity := describeRepair(repair)
		if response.Automation.GetPaused() {
			activity = activity.withWaitReason("automation is paused")
		}
		activities = append(activities, activity)
	}
	rankState := func(a Activity) int { return slices.Index([]string{ActivityRunning, ActivityStuck}, a.State) }
	slices.SortStableFunc(activities, func(a, b Activity) int {
		return cmp.Or(cmp.Compare(rankState(b), rankState(a)), b.StartTime.Compare(a.StartTime))
	})
	return activities
}

// DescribeOperation converts a drain, removal, reservation or cell change.
func DescribeOperation(operation *cellindexv1.Operation) Activity {
	activity := Activity{
		ID:        operation.Id,
		Subject:   strings.Join(slices.Concat(operation.Nodes, operation.Cells), " "),
		State:     FormatEnum(operation.State),
		StartTime: operation.StartTime.AsTime(),
	}
	if operation.Bucket != "" {
		if activity.Subject != "" {
			activity.Subject += " for "
		}
		activity.Subject += operation.Account + "/" + operation.Bucket
	}
	if operation.Boundary != "" {
		activity.Subject += " at " + shell.QuoteWord(operation.Boundary)
	}
	if operation.Reason != "" {
		activity.Subject += " (" + operation.Reason + ")"
	}
	switch {
	case operation.Failure != "":
		activity.Detail = operation.Failure
	case operation.State == cellindexv1.Operation_PLANNED:
		activity.Detail = "safe; nothing was changed"
	case operation.Kind != cellindexv1.Operation_MAINTENANCE:
		activity.DoneCount, activity.TotalCount = int64(operation.DoneCount), int64(operation.TotalCount)
		activity.Detail = fmt.Sprintf("%d of %d done", operation.DoneCount, operation.TotalCount)
	case operation.State == cellindexv1.Operation_RUNNING:
		activity.Detail = "nodes may be stopped"
	default:
		activity.Detail = "released"
	}
	return activity.withWaitReason(strings.Join(operation.Obstacles, "; "))
}

func describeMove(move *cellindexv1.Move) Activity {
	progress := fmt.Sprintf("%d of %d records copied", move.CopiedRecordCount, move.RecordCount)
	activity := Activity{
		ID:         move.Id,
		Subject:    fmt.Sprintf("%s to %s (%s)", move.Source, move.Destination, move.Reason),
		State:      FormatEnum(move.State),
		Detail:     cmp.Or(move.CancelReason, progress),
		DoneCount:  move.CopiedRecordCount,
		TotalCount: move.RecordCount,
		StartTime:  move.StartTime.AsTime(),
	}
	if move.Bucket != "" {
		activity.Subject = move.Account + "/" + move.Bucket + " from " + activity.Subject
	}
	if move.EndTime == nil {
		activity.State = ActivityRunning
	} else if move.State == cellindexv1.Move_SUCCEEDED {
		activity.Detail = "moved in " + formatElapsed(move.StartTime, move.EndTime)
	}
	return activity.withWaitReason(move.WaitReason)
}

func describeRepair(repair *cellindexv1.Repair) Activity {
	activity := Activity{
		ID:        "repair",
		Subject:   strings.TrimSuffix(repair.Cell+" on "+repair.Node, " on "),
		State:     FormatEnum(repair.State),
		Detail:    "replacing the replica",
		StartTime: repair.StartTime.AsTime(),
	}
	if repair.State == cellindexv1.Operation_SUCCEEDED {
		activity.Detail = "replaced in " + formatElapsed(repair.StartTime, repair.EndTime)
	} else if repair.EndTime != nil {
		activity.Detail = "the replica no longer counts as failed"
	}
	return activity.withWaitReason(repair.WaitReason)
}

func (a Activity) withWaitReason(reason string) Activity {
	if reason != "" && !a.HasEnded() {
		a.State, a.Detail = ActivityStuck, a.Detail+"; "+reason
	}
	return a
}

func formatElapsed(startTime, endTime *timestamppb.Timestamp) string {
	return endTime.AsTime().Sub(startTime.AsTime()).Round(100 * time.Millisecond).String()
}
