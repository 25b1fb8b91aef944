package verification

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// lossDuration is how long a lost cell stays down.
const lossDuration = 3 * time.Second

// requireLostTimeSkipped stops the cell, and requires that it continues after restartCell as if it had run meanwhile.
// A shorter jump could let an expired write commit, and a longer one would shorten the restore window.
func (c *mixedCell) requireLostTimeSkipped(restartCell func()) {
	startTime := time.Now()
	restorableTime := c.getBucket().SpanTime
	c.waitForBackup()
	lastTime := c.getBucket().SpanTime
	devcluster.KillAll(c.Nodes[:3]...)
	time.Sleep(lossDuration)
	restartCell()
	resumedTime := c.getBucket().SpanTime
	require.GreaterOrEqual(c.t, time.Duration(resumedTime-lastTime), lossDuration)
	require.LessOrEqual(c.t, time.Duration(resumedTime-restorableTime), time.Since(startTime))
}

func (c *mixedCell) requireOutageNotSkipped(sourceBinary, otherBinary string) {
	c.RequireCLI("backup", "enable", "file://"+c.t.TempDir())
	c.restartNode(sourceBinary, c.Nodes[0])
	c.stopFirstNodeBeforeOutage()
	c.requireLostTimeSkipped(func() {
		require.NoError(c.t, devcluster.StartAll(c.Nodes[0]))
		c.recoverFromFirstNode(otherBinary)
	})
}

func testPreviousSourceSkipsLostTime(t *testing.T, previous, current string) {
	startMixedCell(t, previous, current).requireOutageNotSkipped(previous, previous)
}

func testUpgradedSourceSkipsLostTime(t *testing.T, previous, current string) {
	startMixedCell(t, previous, current).requireOutageNotSkipped(current, previous)
}

// prepareRestore enables the backup, and gives the control nodes controlBinary.
func (c *mixedCell) prepareRestore(controlBinary string) {
	restartNodes(c.t, controlBinary, c.Nodes[3:]...)
	waitUntilAccepted(c.t, c.Region, "backup", "enable", "file://"+c.t.TempDir())
}

func (c *mixedCell) restoreOnto(binary string) {
	restartEmptyNodes(c.t, binary, c.Nodes[:3]...)
	waitUntilAccepted(c.t, c.Region, "cell", "restore", "cell-001", "--confirm")
}

func testRestoreOntoPreviousNodesSkipsLostTime(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	c.prepareRestore(current)
	c.requireLostTimeSkipped(func() { c.restoreOnto(previous) })
}

func testPreviousRestoreMakesNoJump(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	c.prepareRestore(previous)
	c.waitForBackup()
	startTime := time.Now()
	lastTime := c.getBucket().SpanTime
	devcluster.KillAll(c.Nodes[:3]...)
	time.Sleep(2 * lossDuration)
	c.restoreOnto(current)
	stoppedDuration := time.Duration(lastTime-c.getBucket().SpanTime) + time.Since(startTime)
	knownissue.ExpectFailure(t, "recovery-during-upgrade", stoppedDuration > lossDuration)
}

// measurePreviousCommandJump recovers the cell through a node of the previous release.
func (c *mixedCell) measurePreviousCommandJump(otherBinary string) time.Duration {
	reportedTime := c.getBucket().SpanTime
	c.planner = c.Nodes[4]
	c.recoverFromFirstNode(otherBinary)
	return time.Duration(c.getBucket().SpanTime - reportedTime)
}

func testPreviousCommandResumesUpgradedCell(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	restartNodes(t, current, c.Nodes[:3]...)
	// A recovery reads the version from the manifest, which follows the running replica.
	service := peerpb.NewHostServiceClient(c.connect(c.Nodes[0]))
	target := &peerpb.HostTarget{RegionId: c.WaitUntil(devcluster.IsServing).RegionId, Node: c.Nodes[0].Name, CellId: 1}
	require.Eventually(t, func() bool {
		inspection, _ := service.InspectReplicas(t.Context(), target)
		replicas := inspection.GetReplicas()
		return len(replicas) == 1 && replicas[0].Manifest.GetCell().SupportsProtocol(peerpb.ProtocolV4)
	}, devtest.Timeout, 100*time.Millisecond)
	require.Greater(t, c.measurePreviousCommandJump(current), ownership.MinResumeTime)
}

func testPreviousCommandMakesNoJump(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	c.restartNode(current, c.Nodes[0])
	knownissue.ExpectFailure(t, "recovery-during-upgrade", c.measurePreviousCommandJump(previous) < time.Minute)
}
