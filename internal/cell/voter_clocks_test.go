package cell

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/index"
)

func TestMajorityTimeNeedsAMajorityOfEachHalfAndTwoClocks(t *testing.T) {
	three := []*peerpb.Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}
	joint := []*peerpb.Member{
		{Node: "a"}, {Node: "b"},
		{Node: "c", Role: peerpb.Member_OUTGOING_VOTER}, {Node: "d", Role: peerpb.Member_INCOMING_VOTER},
	}
	for name, c := range map[string]struct {
		voters           []*peerpb.Member
		timesByNode      map[string]int64
		lowerMs, upperMs int64
	}{
		"all answer":       {three, map[string]int64{"a": 900, "b": 1, "c": 50}, 50, 50},
		"two answer":       {three, map[string]int64{"a": 900, "c": 50}, 50, 900},
		"one answers":      {three, map[string]int64{"a": 900}, 0, 0},
		"only voter":       {three[:1], map[string]int64{"a": 900}, 0, 0},
		"one half answers": {joint, map[string]int64{"a": 50, "c": 50}, 0, 0},
		"halves differ":    {joint, map[string]int64{"a": 900, "b": 50, "c": 900, "d": 50}, 50, 900},
		"halves agree":     {joint, map[string]int64{"a": 50, "b": 51}, 50, 51},
	} {
		actual, hasMajority := computeMajorityTime(c.voters, c.timesByNode)
		require.Equal(t, index.MajorityTime{LowerMs: c.lowerMs, UpperMs: c.upperMs}, actual, name)
		require.Equal(t, c.lowerMs != 0, hasMajority, name)
	}
}
