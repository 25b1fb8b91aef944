package verification

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// mixedCell has three voters, and keeps protocol version 3 because one of them runs the previous release.
type mixedCell struct {
	*devtest.Region
	t *testing.T
	// planner runs the recovery commands.
	planner *devcluster.Process
}

func startMixedCell(t *testing.T, previous, current string) *mixedCell {
	config := devcluster.Config{Binary: previous, Layout: devcluster.Layout{NodeCount: 3, CellCount: 1}}
	region := devtest.Start(t, config)
	region.RequireCLI("bucket", "create", "acme/photos")
	c := &mixedCell{region, t, region.Nodes[3]}
	c.restartNode(current, c.planner)
	return c
}

func (c *mixedCell) restartNode(binary string, node *devcluster.Process) {
	restartNodes(c.t, binary, node)
	c.waitForVoters()
}

func (c *mixedCell) waitForVoters() {
	c.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return len(status.Cells) > 0 && status.Cells[0].HealthyVoterCount == 3
	})
}

func (c *mixedCell) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), devtest.Timeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *mixedCell) connect(node *devcluster.Process) *grpc.ClientConn {
	pool := transport.NewPool(transport.Dialer{})
	c.t.Cleanup(func() { pool.Close() })
	connection, err := pool.Get(node.Address)
	require.NoError(c.t, err)
	return connection
}

func (c *mixedCell) getBucket() *cellindexv1.GetBucketResponse {
	request := &cellindexv1.GetBucketRequest{Account: "acme", Bucket: "photos"}
	response, err := c.NewClient().GetBucket(c.newContext(), request)
	require.NoError(c.t, err)
	return response
}

// recoverCell completes request with the discarded nodes of its plan.
func (c *mixedCell) recoverCell(request *cellindexv1.RecoverCellRequest) {
	service := cellindexv1.NewRecoveryServiceClient(c.connect(c.planner))
	request.Cell, request.AcceptFreedLocations = "cell-001", true
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		request.DryRun = true
		plan, err := service.RecoverCell(c.t.Context(), request)
		require.NoError(t, err)
		request.DryRun, request.DiscardedNodes = false, plan.DiscardedNodes
		_, err = service.RecoverCell(c.t.Context(), request)
		require.NoError(t, err)
	}, devtest.Timeout, 100*time.Millisecond)
}

// recoverFromFirstNode replaces the other two voters by empty nodes with binary.
func (c *mixedCell) recoverFromFirstNode(binary string) {
	restartEmptyNodes(c.t, binary, c.Nodes[1:3]...)
	c.recoverCell(&cellindexv1.RecoverCellRequest{})
}

// waitForBackup returns once the backup has passed the time of the call.
func (c *mixedCell) waitForBackup() {
	service, startTime := cellindexv1.NewBackupServiceClient(c.connect(c.planner)), time.Now()
	require.Eventually(c.t, func() bool {
		status, err := service.GetBackupStatus(c.t.Context(), &cellindexv1.GetBackupStatusRequest{})
		return err == nil && slices.ContainsFunc(status.Cells, func(cell *cellindexv1.CellBackupStatus) bool {
			return cell.RestorableUntil.AsTime().After(startTime)
		})
	}, devtest.Timeout, 100*time.Millisecond)
}

// resolveUnwrittenLocation waits until the backup has passed writeDeadline, by far less than the restore window.
func (c *mixedCell) resolveUnwrittenLocation(writeDeadline int64) cellindexv1.ResolveLocationResponse_State {
	bucketID := c.getBucket().Bucket.BucketId
	c.waitForBackup()
	response, err := c.NewClient().ResolveLocation(c.newContext(), &cellindexv1.ResolveLocationRequest{
		Account: "acme", Bucket: "photos", BucketId: bucketID, Key: "key", Location: []byte("lost"),
		WriteDeadline: writeDeadline,
	})
	require.NoError(c.t, err)
	return response.State
}

func TestRecoveryDuringUpgrade(t *testing.T) {
	t.Parallel()
	previous, current := getPreviousBinary(t), devtest.GetBinary(t)
	for name, test := range map[string]func(t *testing.T, previous, current string){
		"previous source keeps the restore window":   testPreviousSourceKeepsRestoreWindow,
		"previous leader repeats a completion":       testPreviousLeaderRepeatsCompletion,
		"archive keeps span time":                    testArchiveKeepsSpanTime,
		"loss time outlasts a previous leader":       testLossTimeOutlastsPreviousLeader,
		"loss time outlasts a region restore":        testLossTimeOutlastsRegionRestore,
		"known issue: archive takes span time back":  testArchiveTakesSpanTimeBack,
		"known issue: previous source makes no jump": testPreviousSourceMakesNoJump,
		"known issue: jump shortens restore window":  testJumpShortensRestoreWindow,

		"upgrade restores the resume time":                       testUpgradeRestoresResumeTime,
		"lagging source keeps the restore window":                testLaggingSourceKeepsRestoreWindow,
		"previous command resumes an upgraded cell":              testPreviousCommandResumesUpgradedCell,
		"known issue: previous command makes no jump":            testPreviousCommandMakesNoJump,
		"known issue: previous restore makes no jump":            testPreviousRestoreMakesNoJump,
		"known issue: restore onto previous nodes makes no jump": testRestoreOntoPreviousNodesMakesNoJump,
		"known issue: region restore makes no jump":              testRegionRestoreMakesNoJump,
		"known issue: jump of a restore shortens restore window": testJumpOfRestoreShortensRestoreWindow,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, previous, current)
		})
	}
}

func testPreviousSourceKeepsRestoreWindow(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	c.RequireCLI("backup", "enable", "file://"+t.TempDir(), "--restore-window", "110s")
	writeDeadline := c.getBucket().SpanTime
	c.recoverFromFirstNode(previous)
	require.Equal(t, cellindexv1.ResolveLocationResponse_PENDING, c.resolveUnwrittenLocation(writeDeadline))
}

func testJumpShortensRestoreWindow(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	c.RequireCLI("backup", "enable", "file://"+t.TempDir(), "--restore-window", "110s")
	c.restartNode(current, c.Nodes[0])
	writeDeadline := c.getBucket().SpanTime
	c.recoverFromFirstNode(previous)
	c.waitForVoters()
	devcluster.KillAll(c.Nodes[0])
	knownissue.ExpectFailure(t, "upgrade-shortens-window",
		c.resolveUnwrittenLocation(writeDeadline) == cellindexv1.ResolveLocationResponse_UNREFERENCED)
}

func testPreviousLeaderRepeatsCompletion(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	c.restartNode(current, c.Nodes[0])
	c.recoverFromFirstNode(previous)
	c.waitForVoters()
	client, ctx := c.NewClient(), c.newContext()
	upload, err := client.CreateMultipartUpload(ctx,
		&cellindexv1.CreateMultipartUploadRequest{Account: "acme", Bucket: "photos", Key: "key"})
	require.NoError(t, err)
	etag := strings.Repeat("0", 32)
	_, err = client.UploadPart(ctx, &cellindexv1.UploadPartRequest{
		Account: "acme", Bucket: "photos", Key: "key", UploadId: upload.UploadId,
		PartNumber: 1, Size: 1, Etag: etag, Location: []byte("part"),
	})
	require.NoError(t, err)
	completion := &cellindexv1.CompleteMultipartUploadRequest{
		Account: "acme", Bucket: "photos", Key: "key", UploadId: upload.UploadId,
		Parts: []*cellindexv1.CompletedPart{{PartNumber: 1, Etag: etag}},
	}
	expected, err := client.CompleteMultipartUpload(ctx, completion.CloneVT())
	require.NoError(t, err)
	devcluster.KillAll(c.Nodes[0])
	actual, err := client.CompleteMultipartUpload(ctx, completion)
	require.NoError(t, err)
	require.True(t, expected.EqualVT(actual), "the result is %v, expected %v", actual, expected)
}

// measureArchiveJump recovers the cell from its first node, and returns how far span time moves in a further recovery
// from the archive of its second node. The voters run the binaries of the same index.
func (c *mixedCell) measureArchiveJump(binaries ...string) time.Duration {
	t := c.t
	c.RequireCLI("backup", "enable", "file://"+t.TempDir())
	for i, binary := range binaries {
		c.restartNode(binary, c.Nodes[i])
	}
	// The cell's time stops in this outage, which only the wall clock age of the first node's replica includes.
	devcluster.KillAll(c.Nodes[:2]...)
	time.Sleep(5 * time.Second)
	require.NoError(t, devcluster.StartAll(c.Nodes[1]))
	c.getBucket()
	devcluster.KillAll(c.Nodes[1:3]...)
	require.NoError(t, devcluster.StartAll(c.Nodes[0]))
	c.recoverCell(&cellindexv1.RecoverCellRequest{})
	require.NoError(t, devcluster.StartAll(c.Nodes[1:3]...))
	require.Eventually(t, func() bool {
		archives, _ := os.ReadDir(filepath.Join(c.Nodes[1].DataDirectory, "archive"))
		return len(archives) > 0
	}, devtest.Timeout, 100*time.Millisecond)
	reportedTime := c.getBucket().SpanTime
	c.recoverCell(&cellindexv1.RecoverCellRequest{Archive: "newest", SourceNode: c.Nodes[1].Name})
	return time.Duration(c.getBucket().SpanTime - reportedTime)
}

func testArchiveKeepsSpanTime(t *testing.T, previous, current string) {
	require.Positive(t, startMixedCell(t, previous, current).measureArchiveJump(previous, current, current))
}

func testArchiveTakesSpanTimeBack(t *testing.T, previous, current string) {
	knownissue.ExpectFailure(t, "recovery-during-upgrade",
		startMixedCell(t, previous, current).measureArchiveJump(current, current, previous) < 0)
}

func testPreviousSourceMakesNoJump(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	reportedTime := c.getBucket().SpanTime
	c.recoverFromFirstNode(previous)
	knownissue.ExpectFailure(t, "recovery-during-upgrade",
		time.Duration(c.getBucket().SpanTime-reportedTime) < time.Minute)
}

func testLossTimeOutlastsPreviousLeader(t *testing.T, previous, current string) {
	c := startMixedCell(t, previous, current)
	c.requireLossTimeAfter(previous, current, func() { restartNodes(t, current, c.Nodes...) })
}

// A restored region has no fences.
func testLossTimeOutlastsRegionRestore(t *testing.T, previous, current string) {
	c, url := startMixedCell(t, previous, current), "file://"+t.TempDir()
	c.requireLossTimeAfter(previous, current, func() {
		c.RequireCLI("backup", "enable", url)
		restartEmptyNodes(t, current, c.Nodes...)
		output, err := exec.CommandContext(c.newContext(), current, newInitArguments(c.Region, url)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
}

// requireLossTimeAfter requires that an import knows of a recovery after upgradeRegion. Before that call, a leader of
// the previous release moves a span, and so encodes all span records again.
func (c *mixedCell) requireLossTimeAfter(previous, current string, upgradeRegion func()) {
	t := c.t
	_, err := c.NewClient().PutObject(c.newContext(), &cellindexv1.PutObjectRequest{
		Account: "acme", Bucket: "photos", Key: "key", Size: 1, Etag: "e", Location: []byte("freed"),
	})
	require.NoError(t, err)
	exportPath := filepath.Join(t.TempDir(), "export.jsonl")
	runCurrentCLI := func(arguments ...string) (string, error) {
		arguments = append(arguments, "--endpoints", c.planner.Address)
		output, err := exec.CommandContext(c.newContext(), current, arguments...).CombinedOutput()
		return string(output), err
	}
	output, err := runCurrentCLI("bucket", "export", "acme/photos", exportPath)
	require.NoError(t, err, output)
	c.recoverFromFirstNode(previous)
	c.waitForVoters()
	waitUntilAccepted(t, c.Region, "cell", "add")
	upgradeRegion()
	require.Eventually(t, func() bool {
		output, err = runCurrentCLI("bucket", "import", "acme/copy", exportPath)
		return err == nil || strings.Contains(output, "--confirm-bytes-exist")
	}, devtest.Timeout, 100*time.Millisecond)
	require.Contains(t, output, "can have lost its delivery")
	output, err = runCurrentCLI("bucket", "import", "acme/copy", exportPath, "--confirm-bytes-exist")
	require.NoError(t, err, output)
}
