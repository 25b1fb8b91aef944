package check

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/verify/history"
)

func TestInterruptions(t *testing.T) {
	const period = "@2027-01-01T00:00:10Z/2027-01-01T00:00:20Z"
	// Each call is a PUT of one worker: its start and end in seconds, its cell and its outcome.
	for _, test := range []struct {
		name, outage, calls string
		expected            Guarantee
	}{
		{"election", "", "0 1 1 SUCCEEDED; 1 6 1 SUCCEEDED", ""},
		{"slow call", "", "0 1 1 SUCCEEDED; 1 28 1 SUCCEEDED", Availability},
		{"failed call", "", "0 1 1 NOT_APPLIED", Availability},
		{"outage without a period", "all", "0 5 1 UNKNOWN; 200 205 1 UNKNOWN", ""},
		{"outage of the cell", "cell-001" + period, "8 13 1 UNKNOWN; 13 21 1 SUCCEEDED", ""},
		{"outage of other cells", "cell-002,cell-003" + period, "11 16 1 UNKNOWN", Isolation},
		{"before the outage", "all" + period, "1 6 1 UNKNOWN", Availability},
		{"during the recovery", "all" + period, "0 1 1 SUCCEEDED; 105 110 1 UNKNOWN", ""},
		{"slow recovery", "all" + period, "0 1 1 SUCCEEDED; 111 116 1 UNKNOWN", Availability},
		{"after the recovery", "all" + period, "21 22 1 SUCCEEDED; 22 27 1 UNKNOWN", Availability},
		{"short move", "", "0 1 1 SUCCEEDED; 1 5 2 SUCCEEDED", ""},
		{"long move", "", "0 1 1 SUCCEEDED; 1 6 1 NOT_APPLIED; 6 7 2 SUCCEEDED", MovePause},
		{"move to a stopped cell", "cell-002" + period, "9 10 1 SUCCEEDED; 10 15 1 UNKNOWN; 20 21 2 SUCCEEDED", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			recorded := &history.History{StartTime: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
			if test.outage != "" {
				outage, err := history.ParseOutage(test.outage)
				require.NoError(t, err)
				recorded.Outages = []history.Outage{outage}
			}
			for text := range strings.SplitSeq(test.calls, ";") {
				call := history.Call{Method: history.Put}
				_, err := fmt.Sscan(text, &call.Start, &call.End, &call.Cell, &call.Outcome)
				require.NoError(t, err)
				call.Start, call.End, call.Cell = call.Start*time.Second, call.End*time.Second, "cell-00"+call.Cell
				recorded.Calls = append(recorded.Calls, call)
			}
			var actual Guarantee
			for _, violation := range Interruptions(DefaultMaxCallDuration, recorded) {
				actual += violation.Guarantee
			}
			require.Equal(t, test.expected, actual)
		})
	}
}
