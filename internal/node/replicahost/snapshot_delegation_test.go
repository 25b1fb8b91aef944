package replicahost

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestCheckDelegatedHeader(t *testing.T) {
	ordered := &peerpb.SnapshotHeader{Cell: &peerpb.CellDescriptor{Incarnation: 1}, Term: 5, Index: 100, LogTerm: 3}
	for name, test := range map[string]struct {
		incarnation, index, logTerm uint64
		isValid                     bool
	}{
		"the leader's entry":           {1, 100, 3, true},
		"later entry of the leader":    {1, 101, 5, true},
		"earlier entry":                {1, 99, 3, false},
		"later entry of an older term": {1, 101, 4, false},
		"later entry of a newer term":  {1, 101, 6, false},
		"other incarnation":            {2, 100, 3, false},
	} {
		cell := &peerpb.CellDescriptor{Incarnation: test.incarnation}
		actual := &peerpb.SnapshotHeader{Cell: cell, Index: test.index, LogTerm: test.logTerm}
		require.Equal(t, test.isValid, checkDelegatedHeader(actual, ordered) == nil, name)
	}
}

// The leader's checkpoint can have a later descriptor than the one from which the sources were listed.
func TestSnapshotIsNotDelegatedToARemovedMember(t *testing.T) {
	header := &peerpb.SnapshotHeader{Cell: &peerpb.CellDescriptor{}}
	request := &peerpb.DelegateSnapshotRequest{Header: header, SourceId: 2}
	require.ErrorContains(t, new(instance).delegateSnapshot(t.Context(), request, nil), "replica 2 has left the cell")
}
