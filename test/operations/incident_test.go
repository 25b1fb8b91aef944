package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// monitoredRegion is a region with TLS, a Prometheus, and a client with a light load.
type monitoredRegion struct {
	*devtest.Region
	t          *testing.T
	prometheus *prometheusServer
	network    *clientNetwork
}

func startMonitoredRegion(t *testing.T) *monitoredRegion {
	region := devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{NodeCount: 6, CellCount: 4}, TLS: true})
	r := &monitoredRegion{Region: region, t: t, prometheus: startPrometheus(t, region), network: &clientNetwork{}}
	config := region.ClientConfig()
	config.Network, config.CallTimeout = r.network, client.MaxCommitTimeout
	frontEnd, err := client.New(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { frontEnd.Close() })
	const accountCount = 32
	for i := range accountCount {
		request := &cellindexv1.CreateBucketRequest{Account: fmt.Sprint(i), Bucket: "photos"}
		_, err := frontEnd.CreateBucket(t.Context(), request)
		require.NoError(t, err)
	}
	r.repeatInBackground(10*time.Millisecond, func() {
		put := newPut(fmt.Sprint(rand.N(accountCount)))
		get := &cellindexv1.GetObjectRequest{Account: put.Account, Bucket: put.Bucket, Key: put.Key}
		frontEnd.Start(put.Envelope(), 0, ignoreResult)
		frontEnd.Start(get.Envelope(), 0, ignoreResult)
	})
	r.prometheus.waitForSeries(fmt.Sprintf(`sum(up{job="cellindex", rack!=""}) == %d`, len(region.Nodes)))
	return r
}

func ignoreResult(*cellindexv1.Response, error) {}

func newPut(account string) *cellindexv1.PutObjectRequest {
	key := client.NewRequestID()
	return &cellindexv1.PutObjectRequest{Account: account, Bucket: "photos", Key: key, Etag: "e", Location: []byte(key)}
}

// repeatInBackground runs action until the test ends.
func (r *monitoredRegion) repeatInBackground(interval time.Duration, action func()) {
	var running sync.WaitGroup
	running.Go(func() {
		for concurrent.Sleep(r.t.Context(), interval) {
			action()
		}
	})
	r.t.Cleanup(running.Wait)
}

func (r *monitoredRegion) findLeader() *devcluster.Process {
	return r.FindNode(r.WaitForCell(1).Leader)
}

// throttleLeader lets a leader run a tenth of the time.
func (r *monitoredRegion) throttleLeader() (subject string) {
	leader := r.findLeader()
	r.repeatInBackground(10*time.Millisecond, func() {
		assert.NoError(r.t, leader.Signal(syscall.SIGSTOP))
		time.Sleep(90 * time.Millisecond)
		assert.NoError(r.t, leader.Signal(syscall.SIGCONT))
	})
	return leader.Name
}

// floodCell sends bursts of which the client refuses most, so no node refuses a call.
func (r *monitoredRegion) floodCell() (subject string) {
	r.RequireCLI("bucket", "create", "flooder/photos")
	config := r.ClientConfig()
	config.MaxCallsPerCell = 64
	flooder, err := client.New(r.t.Context(), config)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { flooder.Close() })
	r.repeatInBackground(50*time.Millisecond, func() {
		for range 1000 {
			flooder.Start(newPut("flooder").Envelope(), 0, ignoreResult)
		}
	})
	return "flooder"
}

func (r *monitoredRegion) restartLeader(arguments ...string) (subject string) {
	leader := r.findLeader()
	leader.Stop()
	leader.Command = append(leader.Command, arguments...)
	require.NoError(r.t, leader.Start())
	return leader.Name
}

func (r *monitoredRegion) fillDisk() (subject string) {
	return r.restartLeader("--disk-reserve", "1000TiB")
}

func (r *monitoredRegion) isolateRackFromOneHost() (subject string) {
	r.isolateRack()
	return "127.0.0.1"
}

func (r *monitoredRegion) isolateRackFromTwoHosts() (subject string) {
	if runtime.GOOS != "linux" {
		r.t.Skip("only Linux has a second loopback address")
	}
	config := r.ClientConfig()
	config.Network = secondHostNetwork{r.network}
	frontEnd, err := client.New(r.t.Context(), config)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { frontEnd.Close() })
	return r.isolateRack()
}

func (r *monitoredRegion) isolateRack() (subject string) {
	rack := r.findLeader().Rack
	for _, node := range r.Nodes {
		if node.Rack == rack {
			r.network.dropsWrites.Store(node.Address, true)
		}
	}
	return rack
}

// clientNetwork silently loses what a client sends to some addresses.
type clientNetwork struct {
	transport.TCP
	dropsWrites concurrent.Map[string, bool]
}

func (n *clientNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return lossyConnection{connection, n, address}, nil
}

// secondHostNetwork has the same losses, and another source address.
type secondHostNetwork struct{ losses *clientNetwork }

func (n secondHostNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	return lossyConnection{connection, n.losses, address}, err
}

type lossyConnection struct {
	net.Conn
	network *clientNetwork
	address string
}

func (c lossyConnection) Write(data []byte) (int, error) {
	if c.network.dropsWrites.Load(c.address) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// The log has the time to detection, which is not asserted, because the machine may be loaded.
func TestStatusAndPrometheusNameTheCauseOfAnIncident(t *testing.T) {
	t.Parallel()
	for _, incident := range []struct {
		code, alert string
		inject      func(*monitoredRegion) (subject string)
	}{
		{"node_slow", "CellindexNodeSlow", (*monitoredRegion).throttleLeader},
		{"account_overloading", "CellindexAccountOverloading", (*monitoredRegion).floodCell},
		{"disk_full", "CellindexDiskFull", (*monitoredRegion).fillDisk},
		{"rack_unreachable_by_clients", "CellindexUnreachableByClients", (*monitoredRegion).isolateRackFromTwoHosts},
		{"client_cannot_reach_nodes", "CellindexClientCannotReachNodes", (*monitoredRegion).isolateRackFromOneHost},
	} {
		t.Run(incident.code, func(t *testing.T) {
			t.Parallel()
			region := startMonitoredRegion(t)
			startTime := time.Now()
			subject := incident.inject(region)
			problem := waitForProblem(region.Region, incident.code, subject)
			t.Logf("status after %v: %s %s", time.Since(startTime), subject, problem.Message)
			region.prometheus.waitForSeries(fmt.Sprintf(
				`ALERTS{alertstate="firing", alertname=%q, code=%q, subject=%q}`,
				incident.alert,
				incident.code,
				subject,
			))
			t.Logf("Prometheus after %v", time.Since(startTime))
			require.Len(t, region.prometheus.querySeries(`count by (alertname) (ALERTS{alertstate="firing"})`), 1)
		})
	}
}

func waitForProblem(region *devtest.Region, code, subject string) *cellindexv1.Problem {
	var index int
	status := region.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		index = slices.IndexFunc(status.Problems, func(problem *cellindexv1.Problem) bool {
			return problem.Code == code && problem.Subject == subject
		})
		return index >= 0 && status.Health != cellindexv1.Health_HEALTH_HEALTHY
	})
	return status.Problems[index]
}

func TestHealthyRegionFillsTheDashboardAndRaisesNoAlert(t *testing.T) {
	t.Parallel()
	region := startMonitoredRegion(t)
	region.prometheus.waitForSeries(`cellindex_authority_expiry_timestamp_seconds{job="cellindex-router"} > time()`)

	encoded, err := os.ReadFile("../../deploy/dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(encoded, &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	var targets []struct{ Expr string }
	for _, panel := range dashboard.Panels {
		targets = append(targets, panel.Targets...)
	}
	for _, target := range targets {
		expression := strings.NewReplacer("$cell", ".*", "$__rate_interval", "1m").Replace(target.Expr)
		if strings.Contains(expression, "failed") {
			require.Empty(t, region.prometheus.querySeries(expression))
		} else if expression != "cellindex:problem" {
			region.prometheus.waitForSeries(expression)
		}
	}
	require.Empty(t, region.prometheus.querySeries(`last_over_time(ALERTS{alertstate="firing"}[1h])`))
}

func TestWrongAdvertisedAddressIsAProblem(t *testing.T) {
	t.Parallel()
	region := &monitoredRegion{Region: devtest.Start(t, devcluster.Config{}), t: t}
	waitForProblem(region.Region, "node_address_mismatch", region.restartLeader("--advertise", region.Router.Address))
}
