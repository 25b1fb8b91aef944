package verification

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

const releaseRefusal = "may precede the restore window"

var lossNamePattern = regexp.MustCompile(`--accept-loss (cell-\d+:\d+)`)

// previousCell is a region whose one cell runs the previous release, and has backed up the location "freed".
type previousCell struct {
	*devtest.Region
	t                            *testing.T
	storeDirectory, earlierStore string
}

func startPreviousCell(t *testing.T, previousBinary, controlBinary string) previousCell {
	config := devcluster.Config{Binary: previousBinary, Layout: devcluster.Layout{NodeCount: 3, CellCount: 1}}
	c := previousCell{devtest.Start(t, config), t, t.TempDir(), t.TempDir()}
	c.RequireCLI("bucket", "create", "acme/photos")
	c.putLocation("freed")
	c.RequireCLI("backup", "enable", "file://"+c.storeDirectory, "--restore-window", "2s", "--confirm")
	restartNodes(t, controlBinary, c.Nodes[3:]...)
	c.WaitUntil(devcluster.IsFullyReplicated)
	c.copyStore(c.Nodes...)
	return c
}

// copyStore saves the state for rollBackStore while runningNodes are paused.
func (c previousCell) copyStore(runningNodes ...*devcluster.Process) {
	require.NoError(c.t, devcluster.SignalAll(syscall.SIGSTOP, runningNodes...))
	require.Eventually(c.t, func() bool { // A thread can finish its system call after the signal.
		return os.RemoveAll(c.earlierStore) == nil && os.CopyFS(c.earlierStore, os.DirFS(c.storeDirectory)) == nil
	}, devtest.Timeout, 100*time.Millisecond)
	require.NoError(c.t, devcluster.SignalAll(syscall.SIGCONT, runningNodes...))
}

func (c previousCell) putLocation(location string) {
	_, err := c.NewClient().PutObject(c.t.Context(), &cellindexv1.PutObjectRequest{
		Account: "acme", Bucket: "photos", Key: "key", Location: []byte(location),
	})
	require.NoError(c.t, err)
}

// freeLocation returns once the witnesses have had the time to list the marks.
func (c previousCell) freeLocation() {
	c.putLocation("current")
	client := c.NewClient()
	require.Eventually(c.t, func() bool {
		page, _ := client.FetchGarbage(c.t.Context(), &cellindexv1.FetchGarbageRequest{})
		return len(page.GetRecords()) > 0
	}, devtest.Timeout, 100*time.Millisecond)
	time.Sleep(3 * time.Second)
}

// restoreUpgradedCell upgrades the region, wipes the cell and calls changeStore in between.
// It reports whether a restore that accepts only the loss of writes succeeds, or else fails with refusal.
func (c previousCell) restoreUpgradedCell(changeStore func(), refusal string) bool {
	devcluster.KillAll(c.Nodes...)
	changeStore()
	restartEmptyNodes(c.t, devtest.GetBinary(c.t), c.Nodes[:3]...)
	restartNodes(c.t, devtest.GetBinary(c.t), c.Nodes[3:]...)
	time.Sleep(3 * time.Second) // The state leaves the window.
	arguments := []string{"cell", "restore", "cell-001", "--confirm"}
	for deadline := time.Now().Add(devtest.Timeout); ; time.Sleep(100 * time.Millisecond) {
		result := c.RunCLI(arguments...)
		if match := lossNamePattern.FindStringSubmatch(result.Stderr); match != nil {
			arguments = append(arguments, "--accept-loss", match[1])
		}
		if result.ExitCode == 0 || strings.Contains(result.Stderr, refusal) {
			return result.ExitCode == 0
		}
		require.True(c.t, time.Now().Before(deadline), result.Stderr)
	}
}

func (c previousCell) rollBackStore() {
	require.NoError(c.t, errors.Join(os.RemoveAll(c.storeDirectory), os.Rename(c.earlierStore, c.storeDirectory)))
}

func (c previousCell) fetchLocation() string {
	response, err := c.NewClient().GetObject(c.t.Context(),
		&cellindexv1.GetObjectRequest{Account: "acme", Bucket: "photos", Key: "key"})
	require.NoError(c.t, err)
	return string(response.Object.Location)
}

func TestCellRestoreAfterALeaderOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	previous, current := getPreviousBinary(t), devtest.GetBinary(t)
	t.Run("rolled-back store", func(t *testing.T) {
		t.Parallel()
		c := startPreviousCell(t, previous, current)
		c.freeLocation()
		require.False(t, c.restoreUpgradedCell(c.rollBackStore, releaseRefusal))
	})
	t.Run("intact store", func(t *testing.T) {
		t.Parallel()
		c := startPreviousCell(t, previous, current)
		c.freeLocation()
		require.True(t, c.restoreUpgradedCell(func() {}, releaseRefusal))
		require.Equal(t, "current", c.fetchLocation())
	})
	t.Run("rollback that no upgraded node has witnessed", func(t *testing.T) {
		t.Parallel()
		c := startPreviousCell(t, previous, previous)
		c.freeLocation()
		require.False(t, c.restoreUpgradedCell(c.rollBackStore, "cannot be excluded"))
	})
	t.Run("known issue: rollback of marks that no witness has listed", func(t *testing.T) {
		t.Parallel()
		c := startPreviousCell(t, previous, current)
		for _, witness := range c.Nodes[3:] {
			require.Eventually(t, func() bool { // A record names the witnesses once a listing has advanced.
				content, _ := os.ReadFile(filepath.Join(witness.DataDirectory, "backup-ends"))
				return strings.Contains(string(content), witness.Name)
			}, devtest.Timeout, 100*time.Millisecond)
		}
		devcluster.KillAll(c.Nodes[3:]...)
		c.copyStore(c.Nodes[:3]...)
		c.freeLocation()
		require.True(t, c.restoreUpgradedCell(c.rollBackStore, releaseRefusal))
		knownissue.ExpectFailure(t, "store-rollback", c.fetchLocation() == "freed")
	})
}
