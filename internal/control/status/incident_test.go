package status

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func newResultCounts(method string, failure cellindexv1.Error_Reason, duration time.Duration) *peerpb.ClientResults {
	return &peerpb.ClientResults{Counts: map[uint32]uint64{uint32(callpb.NewResult(method, failure, duration)): 1000}}
}

func TestClientResultsOfFormerAndPresentLeadersBecomeProblems(t *testing.T) {
	overload := newResultCounts("PutObject", cellindexv1.Error_OVERLOADED, 0)
	overload.OverloadCounts = map[string]uint64{"acme": 990, "neighbor": 10}
	for expected, results := range map[string]*peerpb.ClientResults{
		"": newResultCounts("PutObject", cellindexv1.Error_RATE_LIMITED, 0),

		"account_overloading acme: overloads cell-001, where 50% of 200 calls/s fail with OVERLOADED": overload,

		"calls_failing cell-001: 50% of 200 calls/s fail with MOVING": newResultCounts(
			"PutObject", cellindexv1.Error_MOVING, 0),
		"calls_slow cell-001: the median PutObject takes 288ms": newResultCounts("PutObject", 0, 300*time.Millisecond),
	} {
		routingMap := newTestMap(t, 6, 1)
		reports := newTestReports(routingMap)
		answered := newResultCounts("GetObject", 0, time.Millisecond)
		reports["node-3"].Calls = &peerpb.CallReport{ClientResults: map[uint32]*peerpb.ClientResults{1: answered}}
		reports["node-4"].Calls = &peerpb.CallReport{ClientResults: map[uint32]*peerpb.ClientResults{1: results}}
		region := Evaluate(routingMap, reports)

		require.Equal(t, expected, strings.Join(formatProblems(region), "\n"))
		require.Equal(t, region.Problems, LocateAccount(routingMap, region, "neighbor", "").Problems)
		require.Equal(t, CallText{"100", "1.1ms", "1.1ms", "-"}, FormatCalls(FindCalls(region.Calls, "GetObject")))
	}
}

func TestDeadRackPrecedesTheCellsThatItExplains(t *testing.T) {
	routingMap := newTestMap(t, 6, 40)
	region := Evaluate(routingMap, newTestReports(routingMap, "node-0", "node-3", "node-4"))

	var codes []string
	for _, problem := range TruncateProblems(region.Problems) {
		codes = append(codes, problem.Code)
	}
	require.Len(t, codes, 8)
	require.Equal(t, []string{"rack_unreachable", "cell_unavailable", "node_unreachable"}, slices.Compact(codes))
}

func TestObjectCountIsAbsentUnlessItIsComplete(t *testing.T) {
	routingMap := newTestMap(t, 9, 2)
	countAfter := func(change func(*peerpb.CellReport)) *int64 {
		reports := newTestReports(routingMap)
		for _, leader := range []string{"node-3", "node-6"} {
			reports[leader].Replicas[0].Cell = &peerpb.CellReport{Contents: &peerpb.CellContents{ObjectCount: 5}}
		}
		change(reports["node-3"].Replicas[0].Cell)
		return Evaluate(routingMap, reports).ObjectCount
	}
	require.Equal(t, new(int64(10)), countAfter(func(*peerpb.CellReport) {}))
	for name, change := range map[string]func(*peerpb.CellReport){
		"no scan":                 func(r *peerpb.CellReport) { r.Contents = nil },
		"scan from before a move": func(r *peerpb.CellReport) { r.Routes = []*cellindexv1.Route{{}} },
		"span without an owner":   func(r *peerpb.CellReport) { r.IncomingMoves = []*peerpb.Move{{}} },
	} {
		require.Nil(t, countAfter(change), name)
	}
}

func TestSlowCallsNameOnlyABucketThatDominatesItsCell(t *testing.T) {
	name := &peerpb.BucketSize{Account: "acme", Name: "photos"}
	for _, test := range []struct {
		cellRate, bucketRate, readCores float64
		expected                        string
	}{
		{74, 0, 0.016, ""},
		{74, 24, 0, ""},
		{9000, 400, 0, ""},
		{74, 0, 0.8, "; the reads of acme/photos take 0.8 cores"},
		{9000, 9100, 0, "; acme/photos has 9000 of its 9000 calls/s"},
	} {
		load := &peerpb.CellLoad{ReadsPerSecond: test.cellRate, ReadCores: test.readCores}
		load.BusiestBuckets = []*peerpb.BucketLoad{
			{Bucket: name, ReadsPerSecond: test.bucketRate, ReadCores: test.readCores},
		}
		require.Equal(t, test.expected, describeDominantBucket(load))
	}
}

func TestLookupIgnoresAKeyAndRefusesAnImpossibleBucket(t *testing.T) {
	for lookup, expectedBucket := range map[string]string{
		"acme": "", "acme/": "", "acme/photos": "photos", "acme/photos/": "photos", "acme/photos/2027/a.jpg": "photos",
	} {
		account, bucket, err := ParseLookup(lookup)
		require.NoError(t, err)
		require.Equal(t, []string{"acme", expectedBucket}, []string{account, bucket}, lookup)
	}
	for _, lookup := range []string{"", "/photos", "acme//a.jpg", "acme/Photos", "acme/ photos", "s3://acme/photos"} {
		_, _, err := ParseLookup(lookup)
		require.Error(t, err, lookup)
	}
}

func TestStatusSummarizesBackupAndGarbageCollection(t *testing.T) {
	routingMap := newTestMap(t, 9, 2)
	reports := newTestReports(routingMap)
	describeBackup := func() []string {
		state, lag := DescribeBackup(Evaluate(routingMap, reports).Retention)
		return []string{state, lag}
	}
	require.Equal(t, []string{"off", ""}, describeBackup())

	settings := &cellindexv1.RetentionSettings{Revision: 1, BackupUrl: "file:///backup", GarbagePaused: true}
	for leader, lag := range map[string]time.Duration{"node-3": 9 * time.Second, "node-6": time.Second} {
		backup := &cellindexv1.CellBackupStatus{Lag: durationpb.New(lag)}
		reports[leader].Replicas[0].Cell = &peerpb.CellReport{Retention: settings, Backup: backup}
	}
	require.Equal(t, []string{"on", "lag 9s"}, describeBackup())

	reports["node-6"].Replicas[0].Cell.Backup.Problem = "the store is full"
	require.Equal(t, []string{"failing", "lag 9s"}, describeBackup())
	summary := Evaluate(routingMap, reports).Retention
	require.Equal(t, []string{"cell-002: the store is full"}, summary.BackupErrors)
	require.True(t, summary.GarbagePaused)
}
