package callstats

import (
	"context"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func TestRecentResultsExpireAndTotalsRemain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		overloaded := callpb.NewResult("PutObject", cellindexv1.Error_OVERLOADED, time.Second)
		var results callpb.Results
		for _, result := range []callpb.Result{overloaded, overloaded, callpb.NewResult("NoSuchMethod", 0, 0), 0xff01} {
			results.Add(result)
		}
		var clients ClientResults
		for i := range 1000 {
			clients.AddReport(&callpb.Call{Results: results, OverloadedAccount: strconv.Itoa(i)}, time.Now())
		}

		time.Sleep(intervalDuration)
		require.Equal(t, map[uint32]uint64{uint32(overloaded): 2000}, clients.ReportRecent().Counts)
		require.Len(t, clients.ReportRecent().OverloadCounts, maxOverloadedAccountCount)
		time.Sleep(peerpb.ClientResultWindow)
		require.Empty(t, clients.ReportRecent().Counts)
		require.Equal(t, map[callpb.Result]uint64{overloaded: 2000}, clients.CopyTotals())
	})
}

func TestResultsCountInTheIntervalOfTheirArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answered := callpb.NewResult("GetObject", 0, time.Millisecond)
		var call callpb.Call
		(*callpb.Results)(&call.Results).Add(answered)
		var clients ClientResults
		const reportCount = 2*pendingCapacity + 1
		for range 2 {
			for range reportCount {
				clients.AddReport(&call, time.Now())
			}
			time.Sleep(intervalDuration)
		}
		clients.AddReport(&call, time.Now())

		require.Equal(t, map[uint32]uint64{uint32(answered): 2 * reportCount}, clients.ReportRecent().Counts)
		clients.AddReport(&call, time.Now())
		require.Equal(t, map[callpb.Result]uint64{answered: 2*reportCount + 2}, clients.CopyTotals())
	})
}

func TestSlowCallLogHasOneLinePerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		node := NewNode(Config{Logger: slog.New(slog.NewTextHandler(&output, nil))})
		node.RecordLogSync(7, 80*time.Millisecond)
		call := &callpb.Call{
			Request:     (&cellindexv1.PutObjectRequest{Account: "acme", Bucket: "logs", RequestId: "id"}).Envelope(),
			TraceParent: []byte("\n" + strings.Repeat("a", 100)),
		}
		for i := range time.Duration(100) {
			node.GetCell(7).RecordCall(call, time.Millisecond, i*time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*slowCallLogInterval)
		defer cancel()
		node.LogSlowCalls(ctx)

		_, actual, _ := strings.Cut(output.String(), `msg="slow call" `)
		require.Equal(t, "cell=cell-007 method=PutObject account=acme bucket=logs request_id=id "+
			`traceparent="\n`+strings.Repeat("a", 54)+`" `+
			"queue=1ms commit=99ms log_sync=80ms process_delay=0s slow_call_count=51\n", actual)
	})
}
