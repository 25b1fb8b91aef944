package cell_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// Without its ResumeTime, the jump of a recovery would count toward the restore window.
func TestFirstLeaderMigratesAStateOfProtocolV3BeforeItServes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// A leader of version 3 has encoded this record again after a recovery.
		state := ownership.NewState(1, ownedSpan)
		record := state.FindOwned(bucketKey.Start())
		record.TimeOffset, record.SkippedTime = ownership.MaxDeadlineRetention, ownership.MaxDeadlineRetention
		effects, err := cell.EncodeOwnership(state)
		require.NoError(t, err)

		f := startIncarnation(t, celltest.Options{ID: 1, ProtocolVersion: peerpb.ProtocolV4 - 1, ExtraEffects: effects})
		leader := f.WaitForLeader()
		require.Equal(t, peerpb.MinCellProtocol, leader.Replica().Descriptor().ProtocolVersion)
		view := leader.Store().NewView()
		defer view.Close()
		contents, err := kv.ReadKeyspaces(view, cell.OwnershipKeyspaces)
		require.NoError(t, err)
		migrated, err := cell.ParseReplicaState(contents, 1)
		require.NoError(t, err)
		require.GreaterOrEqual(t, migrated.FindOwned(bucketKey.Start()).ResumeTime, ownership.MaxDeadlineRetention)
	})
}

// A backup, and a replica that retains the tables of its log, see only those at the start of an entry.
func TestMigrationOfTheStatePrecedesNoIngestion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixtureWithOptions(t, celltest.Options{ID: 1, ProtocolVersion: peerpb.ProtocolV4})
		getVersion := func(string) uint32 { return peerpb.ProtocolV5 }
		require.NoError(t, f.WaitForLeader().Replica().RaiseProtocol(t.Context(), getVersion))
		hasWrites, err := f.leader.Load().HasWritesBeforeBulkCommand(t.Context())
		require.NoError(t, err)
		require.False(t, hasWrites)
	})
}
