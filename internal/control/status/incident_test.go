package status

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
