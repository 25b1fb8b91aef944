package requestpath

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
)

// BenchmarkPausedProxies pauses each half of the nodes that have no replica of the hot cell, twice.
func BenchmarkPausedProxies(b *testing.B) {
	bucket := startHotBucket(b)
	voters := bucket.WaitForCell(1).Voters
	proxies := slices.DeleteFunc(bucket.ListDataNodes(), func(node *devcluster.Process) bool {
		return slices.Contains(voters, node.Name)
	})
	bucket.warmUp()
	bucket.listingCount = 0 // The replicas stay hot, and a burst would hide the effect of a pause.
	bucket.measureDuring(func() {
		for paused := range slices.Chunk(slices.Repeat(proxies, 2), len(proxies)/2) {
			time.Sleep(2 * time.Second)
			require.NoError(b, devcluster.SignalAll(syscall.SIGSTOP, paused...))
			time.Sleep(4 * time.Second)
			require.NoError(b, devcluster.SignalAll(syscall.SIGCONT, paused...))
		}
	})
}

// BenchmarkHotLeaderThatCannotReceive blocks the links from all other nodes to the leader, six times.
func BenchmarkHotLeaderThatCannotReceive(b *testing.B) {
	rules := &faults.RuleFile{Path: filepath.Join(b.TempDir(), "faults.json")}
	bucket := startHotBucket(b, "--inject-faults", rules.Path)
	bucket.callRate, bucket.listingCount = 14_000, 1500 // Little capacity is left for a backlog.
	bucket.warmUp()
	bucket.measureDuring(func() {
		for range 6 {
			time.Sleep(2500 * time.Millisecond)
			leader := bucket.FindNode(bucket.WaitForCell(1).Leader).Address
			links := faults.ListLinks([]string{leader}, bucket.Endpoints())
			links = slices.DeleteFunc(links, func(link faults.Link) bool { return link.From == leader })
			require.NoError(b, rules.ApplyDuring(faults.Rules{BlockedLinks: links}, func() error {
				time.Sleep(6 * time.Second)
				return nil
			}))
		}
	})
}

// BenchmarkStarvedReplicas has no fault, but replies take seconds. Further retries or elections,
// or fewer proxied calls, show that a slow node was mistaken for a failed one.
func BenchmarkStarvedReplicas(b *testing.B) {
	bucket := startHotBucket(b)
	for _, voter := range bucket.WaitForCell(1).Voters {
		startBusyProcesses(b, bucket.FindNode(voter))
	}
	bucket.warmUp()
	bucket.measureDuring(func() { time.Sleep(8 * listingInterval) })
}

// BenchmarkStarvedNodes is BenchmarkStarvedReplicas with proxies that are short of CPU too.
func BenchmarkStarvedNodes(b *testing.B) {
	bucket := startHotBucket(b)
	for _, node := range bucket.ListDataNodes() {
		startBusyProcesses(b, node)
	}
	bucket.warmUp()
	bucket.measureDuring(func() { time.Sleep(8 * listingInterval) })
}

// startBusyProcesses occupies most of the core of a pinned node until the benchmark ends.
func startBusyProcesses(b *testing.B, node *devcluster.Process) {
	const processCount, tasksetArgumentCount = 24, 3
	for range processCount {
		busy := &devcluster.Process{
			Name:    "busy",
			LogFile: filepath.Join(b.TempDir(), "busy.log"),
			Command: slices.Concat(node.Command[:tasksetArgumentCount], []string{"sh", "-c", "while :; do :; done"}),
		}
		require.NoError(b, busy.Start())
		b.Cleanup(busy.Kill)
	}
}
