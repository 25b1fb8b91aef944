package status

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestRecoveredCellIsDegradedUntilItsLearnersVote(t *testing.T) {
	routingMap := newTestMap(t, 6, 1)
	reports := newTestReports(routingMap)
	for _, member := range reports["node-3"].Replicas[0].Status.Cell.Members[1:] {
		member.Role = peerpb.Member_LEARNER
	}
	region := Evaluate(routingMap, reports)

	require.Equal(t, degraded, region.Cells[0].Health)
	require.Equal(t, []string{"cell_under_replicated cell-001: has 1 voter, expected 3"}, formatProblems(region))
}

func TestCellWithThreeVotersIsDegradedInARegionOfFiveReplicas(t *testing.T) {
	settings, err := (&peerpb.ControlState{ReplicaCount: 5}).MarshalVT()
	require.NoError(t, err)
	routingMap, err := newTestMap(t, 6, 1).Apply(routing.Change{ControlBackup: settings})
	require.NoError(t, err)
	region := Evaluate(routingMap, newTestReports(routingMap))

	require.Equal(t, degraded, region.Cells[0].Health)
	require.Equal(t, cellindexv1.Health_HEALTH_HEALTHY, region.Control.Health)
	require.Equal(t, []string{"cell_under_replicated cell-001: has 3 voters, expected 5"}, formatProblems(region))
}

func TestCellThatRefusesWritesAffectsItsAccounts(t *testing.T) {
	routingMap := newTestMap(t, 9, 2)
	reports := newTestReports(routingMap)
	reports["node-4"].Replicas[0].Cell = &peerpb.CellReport{RefusesWrites: true}
	require.Empty(t, Evaluate(routingMap, reports).Problems, "only the leader's report counts")

	reports["node-3"].Replicas[0].Cell = &peerpb.CellReport{RefusesWrites: true}
	region := Evaluate(routingMap, reports)
	require.Equal(t, []string{
		"cell_refuses_writes cell-001: refuses writes that add data, because its majority depends on a full disk",
	}, formatProblems(region))
	require.Equal(t, unavailable, region.Health)
	require.InDelta(t, 0.75, region.AffectedAccountFraction, 1e-9)
}

func TestEachBrokenBackupIsAProblem(t *testing.T) {
	routingMap := newTestMap(t, 9, 2)
	for expected, backup := range map[string]*cellindexv1.CellBackupStatus{
		"backup_diverged": {Diverged: true, Lag: durationpb.New(time.Hour)},
		"backup_failing":  {Problem: "timeout", ProblemDuration: durationpb.New(time.Minute)},
		"backup_damaged":  {Damage: "absent", Problem: "timeout", ProblemDuration: durationpb.New(time.Second)},
	} {
		reports := newTestReports(routingMap)
		reports["node-6"].Replicas[0].Cell = &peerpb.CellReport{Backup: backup}
		problems := Evaluate(routingMap, reports).Problems
		require.Len(t, problems, 1)
		require.Equal(t, expected, problems[0].Code)
	}
}

func TestNoProblemOfACellHidesAnother(t *testing.T) {
	routingMap := newTestMap(t, 9, 2)
	reports := newTestReports(routingMap)
	reports["node-6"].Replicas[0].Scrub = &peerpb.ScrubReport{Unresolved: true}
	reports["node-6"].Replicas[0].Cell = &peerpb.CellReport{RefusesWrites: true, Backup: &cellindexv1.CellBackupStatus{
		Problem: "timeout", ProblemDuration: durationpb.New(time.Hour),
		Lag: durationpb.New(time.Hour), Damage: "absent",
	}}
	var codes []string
	for _, problem := range Evaluate(routingMap, reports).Problems {
		codes = append(codes, problem.Code)
	}
	require.ElementsMatch(t,
		[]string{"cell_refuses_writes", "cell_diverged", "backup_failing", "backup_damaged", "backup_lagging"}, codes)
}

func TestBackupLagOverAMinuteDegradesTheRegion(t *testing.T) {
	routingMap := newTestMap(t, 9, 2)
	evaluateWithLag := func(lag time.Duration) *cellindexv1.RegionStatus {
		reports := newTestReports(routingMap)
		backup := &cellindexv1.CellBackupStatus{Lag: durationpb.New(lag)}
		reports["node-6"].Replicas[0].Cell = &peerpb.CellReport{Backup: backup}
		return Evaluate(routingMap, reports)
	}
	require.Empty(t, evaluateWithLag(time.Minute).Problems)

	region := evaluateWithLag(61 * time.Second)
	require.Equal(t, []string{
		"backup_lagging cell-002: its backup is 1m1s behind; run 'cellindex backup status'",
	}, formatProblems(region))
	require.Equal(t, degraded, region.Health)
	require.Zero(t, region.AffectedAccountFraction)
}
