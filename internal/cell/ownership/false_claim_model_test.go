package ownership

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

// requireValidLossesAfterFalseClaims plants false claims, and then stops cells faster than the control cell repairs.
func requireValidLossesAfterFalseClaims(t *testing.T, seed uint64, cellCount routing.CellID) {
	harsh, _ := newHarshModel(seed)
	m := newRegionModelWithCells(seed, cellCount)
	m.stopPeriod, m.controlPeriod = harsh.stopPeriod, harsh.controlPeriod
	err := m.run(10 + int(seed%100))
	for _, route := range m.routes {
		m.addFalseClaim(route, true)
	}
	m.stopPeriod = 5
	if err := errors.Join(err, m.run(10+int(seed%80))); err != nil {
		t.Fatalf("seed %d with %d cells: %v\n%s", seed, cellCount, err, m.formatTrace())
	}
}

func runFrequentLossModels(t *testing.T, seedCount uint64) {
	for seed := range seedCount {
		requireValidLossesAfterFalseClaims(t, seed, 3)
		requireValidLossesAfterFalseClaims(t, seed, 4)
	}
}

func TestEachKeyHasOneOwnerAfterFalseClaimsAndFrequentLosses(t *testing.T) {
	t.Parallel()
	runFrequentLossModels(t, 500)
}

func TestFalseClaimsWithRareSchedulesOfLosses(t *testing.T) {
	for name, test := range map[string]struct {
		cellCount routing.CellID
		seeds     []uint64
	}{
		"a destination keeps the newest copy":     {3, []uint64{3962, 4505, 5352, 13_522, 26_500, 32_728, 46_761}},
		"a source keeps the newest copy":          {3, []uint64{58_677, 64_986, 183_538}},
		"a recovered source awaits its move":      {3, []uint64{99_268}},
		"a record of another cell confirms none":  {3, []uint64{104_040}},
		"a handoff below the false epoch ends":    {3, []uint64{23_554, 38_500}},
		"a revocation makes no second owner":      {3, []uint64{69_167, 114_175, 151_375}},
		"a move between other cells ends first":   {4, []uint64{1550, 12_402, 19_727, 36_718, 59_541}},
		"only one of two unrelated disputes wins": {4, []uint64{45_661}},
		"a cell serves empty only after its plan": {3, []uint64{37_588, 41_128, 43_468, 46_459}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, seed := range test.seeds {
				requireValidLossesAfterFalseClaims(t, seed, test.cellCount)
			}
		})
	}
}

func TestDisputeAwaitsAThirdCellThatClaimsALaterEpoch(t *testing.T) {
	own := Dispute{Record: Record{Span: routing.FullSpan, Cell: 1, Epoch: 1}, Peer: 2}
	later := Dispute{Record: Record{Span: routing.FullSpan, Cell: 3, Epoch: 3}, Peer: 1}
	disputing, third := &State{Cell: 1, Disputes: []Dispute{own}}, &State{Cell: 3, Disputes: []Dispute{later}}
	next, _, err := disputing.Resolve(own, NewState(2), third)
	require.NoError(t, err)
	require.Empty(t, next.ListOwned())
	require.Equal(t, third.Cell, next.Disputes[0].Peer)
}
