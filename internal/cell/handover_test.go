package cell_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func (f *fixture) recordHandover(isUnlisted bool) {
	handovers := index.AddHandover(nil, bucketKey, &cellindexv1.RecordHandoverRequest{
		Account: account, Bucket: bucket, DemotionCount: 1, HistoryIds: []uint64{0}, IsUnlisted: isUnlisted,
	})
	settings := &cellindexv1.RetentionSettings{Revision: 1, Handovers: handovers}
	require.NoError(f.t, f.leader.Load().Retention.UpdateSettings(f.t.Context(), settings, 0))
}

func TestRepairedSpanRefusesTheWritesOfAHandedOverBucketAlsoAfterAMove(t *testing.T) {
	for name, isUnlisted := range map[string]bool{"listed": false, "unlisted": true} {
		t.Run(name, func(t *testing.T) {
			runInCell(t, func(t *testing.T, intact *fixture) {
				m := &transfer{t: t, source: startFixture(t, 1), destination: startFixture(t, 2)}
				for _, f := range []*fixture{intact, m.source, m.destination} {
					f.recordHandover(isUnlisted)
				}
				intact.requireSuccess(intact.newPut(bucketKey, "a"))

				route := routing.Route{Span: ownedSpan, Cell: 1, Epoch: routing.InitialEpoch}
				m.commit(m.source.leader.Load().Transitions.Assign(ownership.Assignment{Recipient: 1, Route: route}))
				creation := &cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket}
				m.source.requireSuccess(m.source.newCall(bucketKey, creation.Envelope()))
				m.source.requireFailure(m.source.newPut(bucketKey, "a"), cellindexv1.Error_INVALID_BUCKET_STATE)

				m.commit(m.source.leader.Load().Transitions.StartMove(testMove))
				m.commit(m.destination.leader.Load().Transitions.Accept(testMove))
				m.fenceSource()
				m.activateDestination(m.handOff())
				put := m.destination.newPut(bucketKey, "a")
				m.destination.requireFailure(put, cellindexv1.Error_INVALID_BUCKET_STATE)
			})
		})
	}
}
