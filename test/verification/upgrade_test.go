package verification

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/history"
	"github.com/vokara/cellindex/internal/testing/verify/verifytest"
)

const upgradeCellCount = 4

var (
	previousBinary = flag.String("previous-binary", "", "absolute path of the previous release (default: build it)")
	previousCommit = flag.String("previous-commit", "cc5e1e73", "commit of the previous release")
)

func getPreviousBinary(t *testing.T) string {
	if *previousBinary != "" {
		return *previousBinary
	}
	directory := t.TempDir()
	const script = `git -C ../.. archive "$0" | tar -xC "$1" && go -C "$1" build -o cellindex ./cmd/cellindex`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, *previousCommit, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "cellindex")
}

// upgrade is a region of the previous release, whose commands and router stay on that release.
type upgrade struct {
	*devtest.Region
	t *testing.T
	// load uses the current client, and previousLoad that of the previous release.
	load         *verifytest.Load
	previousLoad *exec.Cmd
	historyPath  string
}

func startUpgrade(t *testing.T, binary string) *upgrade {
	backupURL := "file://" + t.TempDir()
	layout := devcluster.Layout{NodeCount: 6, CellCount: upgradeCellCount}
	config := devcluster.Config{Binary: binary, TLS: true, Layout: layout}
	u := &upgrade{Region: devtest.Start(t, config), t: t, historyPath: filepath.Join(t.TempDir(), "history")}
	u.RequireCLI("bench", "preload", "--objects=200000")
	u.RequireCLI("backup", "enable", backupURL)
	u.previousLoad = u.NewCommand(t.Context(), "verify", "record", u.historyPath, "--duration=1h", "--rate=500")
	u.previousLoad.Stderr = t.Output()
	require.NoError(t, u.previousLoad.Start())
	u.load = verifytest.StartLoad(t, u.Region)
	return u
}

func (u *upgrade) upgradeNode(name string) {
	node := u.FindNode(name)
	u.RequireCLI("maintenance", "begin", name)
	node.Stop()
	node.Command[0] = devtest.GetBinary(u.t)
	require.NoError(u.t, node.Start())
	u.RequireCLI("maintenance", "end", name)
	u.WaitUntil(devcluster.IsFullyReplicated)
	u.load.RequireProgress()
}

func (u *upgrade) rebuildNode(name string) {
	node := u.FindNode(name)
	node.Kill()
	require.NoError(u.t, errors.Join(os.RemoveAll(node.DataDirectory), node.Start()))
	u.WaitUntil(devcluster.IsFullyReplicated)
}

// verifyBackup runs the current binary, and reads what both releases have written.
func (u *upgrade) verifyBackup() {
	command := u.NewCommand(u.t.Context(), "backup", "verify")
	command.Path = devtest.GetBinary(u.t)
	output, err := command.CombinedOutput()
	require.NoError(u.t, err, "%s", output)
}

// waitForCurrentProtocol returns once each cell has backed up an entry of this release's protocol version, which the
// previous release refuses, and the load has continued.
func (u *upgrade) waitForCurrentProtocol() {
	require.EventuallyWithT(u.t, func(t *assert.CollectT) {
		result := u.RunCLI("backup", "verify")
		require.GreaterOrEqual(t, strings.Count(result.Stdout, "a later release wrote it"), upgradeCellCount, result)
	}, devtest.Timeout, time.Second)
	u.load.RequireProgress()
}

func (u *upgrade) requireValidHistories() {
	require.NoError(u.t, errors.Join(u.previousLoad.Process.Signal(os.Interrupt), u.previousLoad.Wait()))
	recorded, err := history.Load(u.historyPath)
	require.NoError(u.t, err)
	previousReport := check.Histories(check.DefaultTimeout, recorded)
	for _, report := range []*check.Report{previousReport, u.load.RequireValidHistory()} {
		require.Empty(u.t, report.Violations)
		require.Zero(u.t, report.Total.FailedCallCount, report.Total.FirstFailure)
		u.t.Logf("calls: %+v", report.Total)
	}
}

const splitBucket = "acme/split"

// createSplitBucket stores partitions, a lock and changes with the previous release.
func (u *upgrade) createSplitBucket() {
	u.RequireCLI("bucket", "create", splitBucket)
	u.RequireCLI("bucket", "versioning", splitBucket, "enable")
	u.RequireCLI("bucket", "object-lock", splitBucket, "enable")
	u.RequireCLI("bucket", "change-feed", splitBucket, "enable")
	for _, key := range []string{"/a", "/z"} {
		u.RequireCLI("object", "put", splitBucket+key)
	}
	u.RequireCLI("object", "legal-hold", splitBucket+"/z", "on")
	u.RequireCLI("bucket", "split", splitBucket, "--at=m")
}

// requireSplitBucket changes, merges and reads the bucket with the commands of the previous release.
func (u *upgrade) requireSplitBucket() {
	u.RequireCLI("object", "put", splitBucket+"/n")
	u.RequireCLI("bucket", "merge", splitBucket, "--at=m")
	for _, command := range []string{"object list", "bucket changes"} {
		output := u.RequireCLI(append(strings.Fields(command), splitBucket, "--output=json")...)
		for _, key := range []string{"a", "n", "z"} {
			require.Regexp(u.t, `"key": ?"`+key+`"`, output, command)
		}
	}
	require.Regexp(u.t, `"legalHold": ?true`, u.RequireCLI("object", "get", splitBucket+"/z", "--output=json"))
}

func TestRollingUpgradeFailsNoCall(t *testing.T) {
	binary := getPreviousBinary(t)
	for name, halves := range map[string][2]string{
		"data nodes first":    {"node-1 node-2 node-4", "node-3 node-5 node-6 control-1 control-2 control-3"},
		"control nodes first": {"control-1 control-2 control-3 node-1 node-2 node-4", "node-3 node-5 node-6"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := startUpgrade(t, binary)
			u.createSplitBucket()
			u.RequireCLI("bucket", "move", u.load.Buckets()[0])
			for node := range strings.FieldsSeq(halves[0]) {
				u.upgradeNode(node)
			}
			// Snapshots and digests now pass between the releases in both directions.
			u.rebuildNode("node-1")
			u.rebuildNode("node-3")
			u.load.RequireEqualReplicas()
			for node := range strings.FieldsSeq(halves[1]) {
				// A move between different releases may be refused or canceled, but must end.
				u.RunCLI("bucket", "move", u.load.Buckets()[1])
				u.upgradeNode(node)
			}
			u.RequireCLI("bench", "audit", "--objects=200000")
			u.RequireCLI("bucket", "move", u.load.Buckets()[0])
			u.waitForCurrentProtocol()
			u.requireValidHistories()
			u.verifyBackup()
			u.requireSplitBucket()
			u.load.RequireEqualReplicas()
		})
	}
}
