package ownership

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestOldCopyAppearsAfterItsSpanIsServedEmpty(t *testing.T) {
	m, stepCount := newHarshModel(996_323)
	m.stopPeriod *= 3
	failure := fmt.Sprint(m.run(stepCount))
	knownissue.ExpectFailure(t, "late-copy-only-archived", strings.Contains(failure, "deletes the last copy"))
}

func TestDisputeTrustsAFalseRecordOfItsPeer(t *testing.T) {
	m := newRegionModel(4922)
	m.claimsDisputedKeys = true
	failure := fmt.Sprint(m.runWithRepairs(132))
	knownissue.ExpectFailure(t, "false-record-two-owners", strings.Contains(failure, "has the owners"))
}

func TestSpanNeedsARepairAfterSeveralRecoveries(t *testing.T) {
	m, stepCount := newHarshModel(672_348)
	failure := fmt.Sprint(m.run(stepCount))
	knownissue.ExpectFailure(t, "span-needs-repair", strings.Contains(failure, "ends with the owners"))
	require.NoError(t, m.repairSpans())
}
