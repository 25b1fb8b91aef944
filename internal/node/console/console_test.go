package console

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/control/status"
)

var screenshotPath = flag.String("screenshot", "", "write the browser's view of a large region to this PNG file")

const markupName = `"><img src=x onerror=alert(1)><script>document.title='changed'</script>`

// newLargeSnapshot returns 1,000 nodes and 8,192 cells, with a rack and the control cell down.
func newLargeSnapshot(context.Context) (status.Snapshot, error) {
	region := &cellindexv1.RegionStatus{
		RegionId:  "test",
		Health:    cellindexv1.Health_HEALTH_DEGRADED,
		Control:   &cellindexv1.CellStatus{},
		ZoneCount: 3,
		WorstZoneFailure: &cellindexv1.FailureImpact{
			Subject: "zone-0", Cells: []string{"cell-1", "cell-2"}, AccountFraction: 0.002,
		},
		Retention: &cellindexv1.RetentionSummary{
			BackupEnabled: true, BackupLag: durationpb.New(75 * time.Second), GarbagePaused: true,
			BackupErrors: []string{"cell-7: No space left on device."},
		},
	}
	for i := range 1000 {
		node := &cellindexv1.NodeStatus{
			Name:      fmt.Sprint("node-", i),
			Rack:      fmt.Sprint("rack-", i%25),
			Zone:      fmt.Sprint("zone-", i%25%3),
			Reachable: i%25 != 7,
		}
		region.Nodes = append(region.Nodes, node)
		if !node.Reachable {
			region.Problems = append(region.Problems, &cellindexv1.Problem{
				Severity: region.Health,
				Subject:  node.Name,
				Message:  "unreachable",
			})
		}
	}
	for i := range 8192 {
		cell := &cellindexv1.CellStatus{
			Id:             fmt.Sprint("cell-", i),
			Serving:        true,
			Health:         cellindexv1.Health_HEALTH_HEALTHY,
			CallsPerSecond: float64(i * i % 293),
		}
		if i%17 == 0 {
			cell.Health = cellindexv1.Health_HEALTH_DEGRADED
		}
		region.Cells = append(region.Cells, cell)
	}
	load := &peerpb.CellLoad{
		BusiestBuckets: []*peerpb.BucketLoad{
			{Bucket: &peerpb.BucketSize{Account: markupName, Name: "photos"}, ReadsPerSecond: 12345},
			{Bucket: &peerpb.BucketSize{Account: "acme", Name: "logs", StartKey: "2026/", EndKey: markupName}},
		},
	}
	move := &cellindexv1.Move{Account: markupName, Bucket: "photos", CopiedRecordCount: 2, RecordCount: 5}
	region.Nodes[1].HttpAddress, region.Nodes[2].Drained, region.Cells[1].RefusesWrites = "127.0.0.1:7004", true, true
	return status.Snapshot{
		Status: region,
		Reports: status.Reports{
			"node-0": {Replicas: []*peerpb.ReplicaReport{{CellId: 1, Cell: &peerpb.CellReport{Load: load}}}},
		},
		Operations: &cellindexv1.ListOperationsResponse{Moves: []*cellindexv1.Move{move}},
	}, nil
}

func TestPageInBrowser(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("chromium is not installed")
	}
	require.NoError(t, err)
	// The node serves the page and one refresh, and then fails.
	snapshotCount := 0
	takeSnapshot := func(ctx context.Context) (status.Snapshot, error) {
		snapshotCount++
		switch snapshotCount {
		case 1:
			return status.Snapshot{Status: &cellindexv1.RegionStatus{}}, nil
		case 2:
			return newLargeSnapshot(ctx)
		}
		return status.Snapshot{}, errors.New("the node is stopping")
	}
	server := httptest.NewServer(NewHandler(&status.SnapshotCache{TakeSnapshot: takeSnapshot}))
	defer server.Close()
	arguments := []string{
		"--headless",
		"--disable-gpu",
		"--disable-quic",
		"--no-first-run",
		"--disable-background-networking",
		"--disable-component-update",
		"--disable-sync",
		"--user-data-dir=" + t.TempDir(),
		"--window-size=1400,1700",
		"--dump-dom",
		"--virtual-time-budget=7000",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	if *screenshotPath != "" {
		arguments = append(arguments, "--screenshot="+*screenshotPath)
	}
	output, err := exec.CommandContext(t.Context(), browser, append(arguments, server.URL)...).Output()
	require.NoError(t, err)

	document := string(output)
	for fragment, expectedCount := range map[string]int{
		"<title>cellindex: no answer</title>": 1,
		"zone-0 would stop 2 cells":           1,
		"<script":                             1,
		`<div id="stale" role="alert">`:       1,
		`href="//127.0.0.1:7004/"`:            1,
		"safe to stop:</b> node-2<":           1,
		"Refusing writes:</b> cell-1<":        1,
		"cell-153 and 472 more":               1,
		"<dd>unknown</dd>":                    1,
		"<img":                                0,
		"&lt;img src=x":                       3,
		`from "2026/", below`:                 1,
		`title="cell-`:                        8192,
		`title="node-`:                        1000,
		"<dd>960 / 1000</dd>":                 1,
		">failing</dd><small>lag 1m15s<":      1,
		">cell-7: No space left on device.<":  1,
		`class="warning">paused<`:             1,
		"<dd>down</dd>":                       1,
		"and 35 more":                         1,
		`<progress value="2" max="5">`:        1,
	} {
		require.Equal(t, expectedCount, strings.Count(document, fragment), fragment)
	}
}

func TestViewersShareSnapshots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		snapshotCount := 0
		handler := NewHandler(&status.SnapshotCache{TakeSnapshot: func(context.Context) (status.Snapshot, error) {
			snapshotCount++
			return status.Snapshot{Time: time.Now(), Status: &cellindexv1.RegionStatus{}}, nil
		}})
		for range 20 {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
			require.Equal(t, http.StatusOK, response.Code)
			time.Sleep(status.SnapshotLifetime / 10)
		}
		require.Equal(t, 2, snapshotCount)
	})
}
