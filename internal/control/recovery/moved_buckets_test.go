package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestPlanNamesMovedBucketsOrIsMarkedIncomplete(t *testing.T) {
	accounts := []*cellindexv1.AffectedBuckets_Account{{Name: "acme", Buckets: []string{"moved", "other"}}}
	const outdated = cellindexv1.SpanRecovery_OUTDATED
	for name, test := range map[string]struct {
		content       *cellindexv1.AffectedBuckets
		outcome       cellindexv1.SpanRecovery_Outcome
		expectedCount uint64
		isIncomplete  bool
	}{
		"all names":  {&cellindexv1.AffectedBuckets{BucketCount: 2, Accounts: accounts}, outdated, 1, false},
		"some names": {&cellindexv1.AffectedBuckets{BucketCount: 3, Accounts: accounts}, outdated, 1, true},
		"unreadable": {nil, outdated, 0, true},
		"no copy":    {&cellindexv1.AffectedBuckets{}, cellindexv1.SpanRecovery_EMPTY, 0, true},
	} {
		region := startRegion(t, fakeHost{replica: &peerpb.ReplicaInspection{Content: test.content}})
		span := routing.SingleKeySpan(region.Map.Hasher().Key("acme", "moved"))
		plan := &cellindexv1.CellRecoveryPlan{
			AffectedBuckets: &cellindexv1.AffectedBuckets{},
			Spans: []*cellindexv1.SpanRecovery{
				{Span: span.Proto(), Outcome: test.outcome, AwaitedCell: routing.CellID(2).String()},
			},
		}
		require.NoError(t, region.addMovedBuckets(t.Context(), plan, nil))
		require.Equal(t, test.expectedCount, plan.AffectedBuckets.BucketCount, name)
		require.Equal(t, test.isIncomplete, plan.AffectedBuckets.IsIncomplete, name)
	}
}
