package cell_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// runAfterUpgrade runs test directly after the raise to protocol version 5, in a cell whose bucket has garbage.
func runAfterUpgrade(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixtureWithOptions(t, celltest.Options{
			ID: 1, Spans: []routing.Span{ownedSpan}, ProtocolVersion: peerpb.ProtocolV4,
		})
		f.createBucket(bucketKey)
		rejected := f.newPut(bucketKey, "a")
		rejected.Request.GetPutObject().IfMatch = "etag"
		require.NotNil(t, f.Do(rejected).Error)
		getVersion := func(string) uint32 { return peerpb.ProtocolV5 }
		require.NoError(t, f.WaitForLeader().Replica().RaiseProtocol(t.Context(), getVersion))
		test(t, f)
	})
}

func (f *fixture) isOrderedByObjectKey() bool {
	view := f.WaitForLeader().Store().NewView()
	defer view.Close()
	isOrdered, err := index.IsOrderedByObjectKey(view, routing.FullSpan)
	require.NoError(f.t, err)
	return isOrdered
}

func TestMigrationStepIsRefusedOnceAMoveHasStarted(t *testing.T) {
	runAfterUpgrade(t, func(t *testing.T, f *fixture) {
		leader := f.leader.Load()
		propose, err := leader.PlanMigrationStep(ownedSpan)
		require.NoError(t, err)
		require.NoError(t, leader.Transitions.StartMove(testMove).Wait(t.Context()))
		expected := f.readSpan(ownedSpan)
		require.ErrorIs(t, propose().Wait(t.Context()), ownership.ErrRefused)
		time.Sleep(time.Minute)
		require.Equal(t, expected, f.readSpan(ownedSpan))
	})
}

func TestDestinationMigratesTheSpanOfAnUnmigratedSource(t *testing.T) {
	runAfterUpgrade(t, func(t *testing.T, source *fixture) {
		m := &transfer{t: t, source: source}
		m.commit(source.leader.Load().Transitions.StartMove(testMove))
		m.destination = startFixture(t, 2)
		m.commit(m.destination.leader.Load().Transitions.Accept(testMove))
		m.copyAll()
		time.Sleep(10 * time.Second)
		require.Equal(t, source.readSpan(ownedSpan), m.destination.readSpan(ownedSpan), "a copy is not migrated")
		m.fenceSource()
		m.activateDestination(m.handOff())
		require.False(t, m.destination.isOrderedByObjectKey())
		m.destination.WaitUntil("the span is migrated", m.destination.isOrderedByObjectKey)
	})
}

func TestMigrationWaitsForAFullDisk(t *testing.T) {
	runAfterUpgrade(t, func(t *testing.T, f *fixture) {
		f.IsDiskFull.Store(true)
		time.Sleep(time.Minute)
		require.False(t, f.isOrderedByObjectKey())
		size, err := f.leader.Load().Contents.MeasureSpan(testMove.Span)
		require.NoError(t, err)
		require.EqualValues(t, 1, size.UnmigratedBucketCount)
		f.IsDiskFull.Store(false)
		f.WaitUntil("the span is migrated", f.isOrderedByObjectKey)
	})
}
