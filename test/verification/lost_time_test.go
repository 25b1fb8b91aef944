package verification

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// A lost write is in every state up to the backup's end, so it is restorable for one window after the loss.
func testLaggingSourceKeepsRestoreWindow(t *testing.T, previous, current string) {
	const restoreWindow = 20 * time.Second
	c := startMixedCell(t, previous, current)
	c.RequireCLI("backup", "enable", "file://"+t.TempDir(), "--restore-window", restoreWindow.String())
	devcluster.KillAll(c.Nodes[0])
	writeDeadline := c.getBucket().SpanTime
	time.Sleep(restoreWindow)
	restorableTime := time.Now()
	c.waitForBackup()
	devcluster.KillAll(c.Nodes[1:3]...)
	require.NoError(t, devcluster.StartAll(c.Nodes[0]))
	c.recoverFromFirstNode(previous)
	for time.Since(restorableTime) < restoreWindow {
		if c.resolveUnwrittenLocation(writeDeadline) != cellindexv1.ResolveLocationResponse_PENDING {
			require.Greater(t, time.Since(restorableTime), restoreWindow, "the location of a restorable write is freed")
		}
	}
}

// A leader of the previous release that moves a span encodes all span records again, without their resume times.
func testUpgradeRestoresResumeTime(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	c.RequireCLI("backup", "enable", "file://"+t.TempDir(), "--restore-window", "110s")
	c.restartNode(current, c.Nodes[0])
	writeDeadline := c.getBucket().SpanTime
	c.recoverFromFirstNode(previous)
	c.waitForVoters()
	c.restartNode(previous, c.Nodes[0])
	waitUntilAccepted(t, c.Region, "cell", "add")
	restartNodes(t, current, c.Nodes...)
	// A new leader frees nothing until it has marked its progress in the backup.
	for range 4 {
		require.Equal(t, cellindexv1.ResolveLocationResponse_PENDING, c.resolveUnwrittenLocation(writeDeadline))
		time.Sleep(4 * time.Second)
	}
}

// prepareRestore gives the control nodes controlBinary, enables the backup, and returns its URL.
func (c *mixedCell) prepareRestore(controlBinary string) string {
	url := "file://" + c.t.TempDir()
	restartNodes(c.t, controlBinary, c.Nodes[3:]...)
	waitUntilAccepted(c.t, c.Region, "backup", "enable", url, "--restore-window", "110s")
	c.waitForBackup()
	return url
}

// restoreCell replaces the voters by empty nodes with the binaries of the same index.
func (c *mixedCell) restoreCell(binaries ...string) {
	devcluster.KillAll(c.Nodes[:3]...)
	for i, binary := range binaries {
		restartEmptyNodes(c.t, binary, c.Nodes[i])
	}
	waitUntilAccepted(c.t, c.Region, "cell", "restore", "cell-001", "--confirm")
}

// expectNoJump expects that span time advances by less than the duration of restore, which a jump would exceed.
func (c *mixedCell) expectNoJump(restore func()) {
	startTime, reportedTime := time.Now(), c.getBucket().SpanTime
	restore()
	advance := time.Duration(c.getBucket().SpanTime - reportedTime)
	knownissue.ExpectFailure(c.t, "recovery-during-upgrade", advance < time.Since(startTime))
}

func testPreviousRestoreMakesNoJump(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	c.prepareRestore(previous)
	c.expectNoJump(func() { c.restoreCell(current, current, current) })
}

func testRestoreOntoPreviousNodesMakesNoJump(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	c.prepareRestore(current)
	c.expectNoJump(func() { c.restoreCell(previous, previous, previous) })
}

func testRegionRestoreMakesNoJump(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	url := c.prepareRestore(current)
	c.expectNoJump(func() {
		restartEmptyNodes(t, previous, c.Nodes...)
		output, err := exec.CommandContext(c.newContext(), current, newInitArguments(c.Region, url)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
}

func testJumpOfRestoreShortensRestoreWindow(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	c.prepareRestore(current)
	writeDeadline := c.getBucket().SpanTime
	c.restoreCell(current, current, previous)
	c.waitForVoters()
	devcluster.KillAll(c.Nodes[2])
	c.getBucket() // An upgraded leader makes the jump.
	restartNodes(t, previous, c.Nodes[:3]...)
	knownissue.ExpectFailure(t, "upgrade-shortens-window",
		c.resolveUnwrittenLocation(writeDeadline) == cellindexv1.ResolveLocationResponse_UNREFERENCED)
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
