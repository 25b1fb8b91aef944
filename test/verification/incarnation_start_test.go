package verification

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestStartTimeDatesOnlyTheIncarnationThatWasOrderedWithIt(t *testing.T) {
	t.Parallel()
	previous, current, store := getPreviousBinary(t), devtest.GetBinary(t), t.TempDir()
	c := startMixedCell(t, previous, current)
	requireNewestStart := func(expectedCount int, expectedPattern string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			starts, err := filepath.Glob(filepath.Join(store, "*", "incarnations", "cell-001", "*"))
			require.NoError(t, err)
			require.Len(t, starts, expectedCount)
			require.Regexp(t, expectedPattern, filepath.Base(starts[expectedCount-1]))
		}, devtest.Timeout, 100*time.Millisecond)
	}
	c.RequireCLI("backup", "enable", "file://"+store)
	c.recoverFromFirstNode(previous)
	c.waitForVoters()
	c.waitForBackup()

	c.planner = c.Nodes[4]
	c.recoverFromFirstNode(previous)
	c.waitForVoters()
	restartNodes(t, current, c.Nodes...)
	requireNewestStart(1, "-or-earlier$")

	c.waitForVoters()
	c.recoverFromFirstNode(current)
	requireNewestStart(2, `^\d+-\d+$`)
}
