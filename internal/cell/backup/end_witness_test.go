package backup

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestWitnessStoresOnlyALaterEnd(t *testing.T) {
	known := &peerpb.BackupEnd{EnableTime: 5, Incarnation: 2, Index: 10}
	for name, test := range map[string]struct {
		offered *peerpb.BackupEnd
		isLater bool
	}{
		"rolled-back store":     {&peerpb.BackupEnd{EnableTime: 5, Incarnation: 2, Index: 9}, false},
		"discarded incarnation": {&peerpb.BackupEnd{EnableTime: 5, Incarnation: 1, Index: 99}, false},
		"replaced backup":       {&peerpb.BackupEnd{EnableTime: 4, Incarnation: 2, Index: 9}, false},
		"later entry":           {&peerpb.BackupEnd{EnableTime: 5, Incarnation: 2, Index: 11}, true},
		"later incarnation":     {&peerpb.BackupEnd{EnableTime: 5, Incarnation: 3, Index: 1}, true},
		"later backup":          {&peerpb.BackupEnd{EnableTime: 6, Incarnation: 2, Index: 9}, true},
	} {
		file := atomicfile.ChecksummedFile{FS: vfs.NewMem(), Path: "/backup-ends"}
		store, err := openEndStore(file)
		require.NoError(t, err)
		require.NoError(t, store.addEnds(t.Context(), map[uint32]offeredEnd{1: {BackupEnd: known}}))
		require.NoError(t, store.addEnds(t.Context(), map[uint32]offeredEnd{1: {BackupEnd: test.offered}}))
		reopened, err := openEndStore(file)
		require.NoError(t, err)
		require.Equal(t, test.isLater, reopened.table.Load().Ends[1].EqualVT(test.offered), name)
		require.Equal(t, !test.isLater, reopened.table.Load().Ends[1].EqualVT(known), name)
	}
}

func TestOnlyALeaderLowersTheEnableTimeOfARecord(t *testing.T) {
	known := &peerpb.BackupEnd{EnableTime: 5, Incarnation: 2, Index: 10}
	offered := &peerpb.BackupEnd{EnableTime: 4, Incarnation: 2, Index: 11}
	require.EqualValues(t, 5, offeredEnd{BackupEnd: offered, isListed: true}.mergeInto(known).EnableTime)
	// The clock can have gone back between the two backups.
	require.EqualValues(t, 4, offeredEnd{BackupEnd: offered}.mergeInto(known).EnableTime)
}

func TestListingCountsAsWitnessedOnlyIfItHasAdvanced(t *testing.T) {
	var record *peerpb.BackupEnd
	for _, index := range []uint64{10, 10, 9, 11} {
		listed := &peerpb.BackupEnd{Incarnation: 1, Index: index, Witnesses: []string{"node"}}
		record = offeredEnd{BackupEnd: listed, isListed: true}.mergeInto(record)
		require.Equal(t, index == 11, len(record.Witnesses) > 0)
	}
}

func TestWitnessAnswersWithAnEndThatItCannotStore(t *testing.T) {
	file := atomicfile.ChecksummedFile{FS: vfs.NewMem(), Path: "/missing/backup-ends"}
	store, err := openEndStore(file)
	require.NoError(t, err)
	ends := map[uint32]offeredEnd{1: {BackupEnd: &peerpb.BackupEnd{Incarnation: 1, Index: 10}}}
	require.Error(t, store.addEnds(t.Context(), ends))
	require.EqualValues(t, 10, store.table.Load().Ends[1].GetIndex())

	require.NoError(t, file.FS.MkdirAll("/missing", 0o750))
	require.NoError(t, store.addEnds(t.Context(), ends))
	reopened, err := openEndStore(file)
	require.NoError(t, err)
	require.EqualValues(t, 10, reopened.table.Load().Ends[1].GetIndex())
}

func TestNewWitnessesNeedTheirPredecessors(t *testing.T) {
	exchange := endExchange{witnesses: []routing.Node{{Name: "d"}, {Name: "e"}, {Name: "f"}}}
	listed, reported := &peerpb.BackupEnd{Index: 10}, &peerpb.BackupEnd{Index: 10, Witnesses: []string{"a", "b", "c"}}
	records := map[string]*peerpb.BackupEnd{"a": reported, "d": listed, "e": listed, "f": listed}
	require.Equal(t, []string{"b", "c"}, exchange.listMissingWitnesses(records))
	records["b"] = reported
	require.Empty(t, exchange.listMissingWitnesses(records))
}

func TestOnlyAReportedMarkReleasesGarbage(t *testing.T) {
	state := progressState{releasedCellTime: new(time.Hour)}
	require.Nil(t, state.getReleasedTime())
	state.reportedCellTime = new(time.Minute)
	require.Equal(t, new(time.Minute), state.getReleasedTime())
	state.releasedCellTime = new(time.Second) // The window has grown.
	require.Equal(t, new(time.Second), state.getReleasedTime())
	state.releasedCellTime = nil // The garbage is paused.
	require.Nil(t, state.getReleasedTime())
}

func TestKnownIssueFormerWitnessesHideTheirSilentSuccessors(t *testing.T) {
	// d, e and f have replaced a, b and c, and have recorded a later mark. They are silent, and new nodes have joined.
	exchange := endExchange{witnesses: []routing.Node{{Name: "g"}, {Name: "h"}, {Name: "i"}}}
	listed, former := &peerpb.BackupEnd{Index: 10}, &peerpb.BackupEnd{Index: 5, Witnesses: []string{"a", "b", "c"}}
	records := map[string]*peerpb.BackupEnd{
		"a": former, "b": former, "c": former, "g": listed, "h": listed, "i": listed,
	}
	knownissue.ExpectFailure(t, "store-rollback", len(exchange.listMissingWitnesses(records)) == 0)
}

func TestNewWitnessesOfACellThatHadNoneNeedNoPredecessors(t *testing.T) {
	exchange := endExchange{members: []string{"a", "b", "c"}}
	reported := &peerpb.BackupEnd{Index: 10, Witnesses: exchange.listRecordKeepers()}
	listed := &peerpb.BackupEnd{Index: 10}
	exchange.witnesses = []routing.Node{{Name: "d"}, {Name: "e"}}
	records := map[string]*peerpb.BackupEnd{"a": reported, "b": nil, "c": nil, "d": listed, "e": listed}
	require.Empty(t, exchange.listMissingWitnesses(records))
}
