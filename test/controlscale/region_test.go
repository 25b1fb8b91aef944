//go:build long && linux

package controlscale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control"
	"github.com/vokara/cellindex/internal/control/controltest"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// region has real control-only processes, each limited to one core, and simulated
// data nodes. Every connection uses mutual TLS over loopback.
type region struct {
	*controltest.Fleet
	t         *testing.T
	directory string
	authority security.KeyPair

	// machines holds the nodes of both kinds by name.
	machines     map[string]*machine
	controlNodes []*machine
	// pool has the permissions of a node.
	pool *transport.Pool
}

type machine struct {
	routing.Node
	credentials *security.Credentials
	// pid is set for a control node.
	pid int
	// stop ends the process of a control node, or the heartbeats of a data node.
	stop func()
}

func newRegion(t *testing.T) *region {
	authority, err := security.CreateAuthority(48 * time.Hour)
	require.NoError(t, err)
	r := &region{t: t, directory: t.TempDir(), authority: authority, machines: map[string]*machine{}}
	r.Fleet = controltest.NewFleet(controltest.Config{
		Listen: func(name string) (*transport.Server, error) {
			return transport.Listen(transport.ServerConfig{
				Address: r.machines[name].Address,
				TLS:     r.machines[name].credentials.ServerConfig("h2"),
			})
		},
		CopyDuration: copyDuration, ReplicaBytes: 10 << 30, DiskBytes: 1 << 40,
	})
	r.issueCredentials("operator", security.RoleOperator)
	r.pool = transport.NewPool(
		transport.Dialer{TLS: r.issueCredentials("observer", security.RoleNode, "127.0.0.1").ClientConfig},
	)
	t.Cleanup(r.pool.Close)
	t.Cleanup(r.stopAll)
	for index := range control.MinReplicaCount {
		r.controlNodes = append(r.controlNodes, r.addMachine(fmt.Sprint("control-", index+1)))
		r.startControlNode(r.controlNodes[index])
	}
	return r
}

func (r *region) getCertsDirectory(name string) string {
	return filepath.Join(r.directory, "certs", name)
}

func (r *region) issueCredentials(name string, role security.Role, hosts ...string) *security.Credentials {
	request := security.CertificateRequest{
		Identity: security.Identity{Name: name, Role: role},
		Hosts:    hosts,
		Validity: 24 * time.Hour,
	}
	require.NoError(r.t, security.IssueToDirectory(r.getCertsDirectory(name), r.authority, request))
	credentials, err := security.LoadCredentials(r.getCertsDirectory(name))
	require.NoError(r.t, err)
	return credentials
}

// addMachine assigns a loopback address that no outgoing connection uses as its
// source, so the port stays free while the node is stopped.
func (r *region) addMachine(name string) *machine {
	index := len(r.machines)
	host := fmt.Sprintf("127.1.%d.%d", index/250, index%250+1)
	listener, err := net.Listen("tcp", host+":0")
	require.NoError(r.t, err)
	defer listener.Close()
	r.machines[name] = &machine{
		Node: routing.Node{
			Name:    name,
			Rack:    fmt.Sprint("rack-", index%rackCount+1),
			Address: listener.Addr().String(),
		},
		credentials: r.issueCredentials(name, security.RoleNode, host),
		stop:        func() {},
	}
	return r.machines[name]
}

// addDataNodes starts count simulated nodes and returns their names.
func (r *region) addDataNodes(count int) (names []string) {
	for range count {
		added := r.addMachine(fmt.Sprintf("node-%04d", len(r.machines)-len(r.controlNodes)+1))
		r.AddNode(added.Name, added.Rack)
		names = append(names, added.Name)
	}
	require.NoError(r.t, r.StartNodes(names...))
	return names
}

func (r *region) startControlNode(node *machine) {
	command := exec.Command(
		devtest.GetBinary(r.t), "node", "start", "--control-only",
		"--name", node.Name,
		"--rack", node.Rack,
		"--listen", node.Address,
		"--http-listen", "127.0.0.1:0",
		"--data-dir", filepath.Join(r.directory, node.Name),
		"--certs-dir", r.getCertsDirectory(node.Name),
		"--cache-size", "64MiB",
		"--log-level", "warn",
	)
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=1"), r.t.Output()
	require.NoError(r.t, command.Start())
	node.pid = command.Process.Pid
	node.stop = sync.OnceFunc(func() {
		require.NoError(r.t, command.Process.Kill())
		require.EqualError(r.t, command.Wait(), "signal: killed")
	})
}

func (r *region) stopAll() {
	for _, node := range r.controlNodes {
		node.stop()
	}
	for _, node := range r.machines {
		node.stop()
	}
	r.Close()
}

func (r *region) runCLI(arguments ...string) (output string, err error) {
	command := exec.CommandContext(r.t.Context(), devtest.GetBinary(r.t), arguments...)
	command.Env = append(
		os.Environ(),
		"CELLINDEX_ENDPOINTS="+r.controlNodes[0].Address,
		"CELLINDEX_CERTS_DIR="+r.getCertsDirectory("operator"),
	)
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func (r *region) requireCLI(arguments ...string) string {
	output, err := r.runCLI(arguments...)
	require.NoError(r.t, err, output)
	return output
}

func (r *region) fetchReport(node *machine) *peerpb.NodeReport {
	connection, err := r.pool.Get(node.Address)
	require.NoError(r.t, err)
	var report *peerpb.NodeReport
	r.waitUntil(node.Name+" answers", func() bool {
		service := peerpb.NewNodeServiceClient(connection)
		report, err = service.GetNodeReport(r.t.Context(), &peerpb.GetNodeReportRequest{})
		return err == nil
	})
	return report
}

func (r *region) waitUntil(description string, condition func() bool) {
	for deadline := time.Now().Add(devtest.Timeout); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(r.t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func (r *region) startHeartbeats(regionID string, names ...string) {
	for _, name := range names {
		node := r.machines[name]
		ctx, cancel := context.WithCancel(r.t.Context())
		var running sync.WaitGroup
		running.Go(func() { r.sendHeartbeats(ctx, regionID, node) })
		node.stop = func() {
			cancel()
			running.Wait()
		}
	}
}

// sendHeartbeats puts the load of a real node's gossip on the control nodes: it
// calls one of them each second, and fetches a newer map. It ignores failures.
func (r *region) sendHeartbeats(ctx context.Context, regionID string, node *machine) {
	pool := transport.NewPool(transport.Dialer{TLS: node.credentials.ClientConfig})
	defer pool.Close()
	claim := &peerpb.GenerationClaim{DirectoryId: rand.Uint64(), BootId: rand.Uint64()}
	for round := rand.IntN(len(r.controlNodes)); ctx.Err() == nil; round++ {
		recipient, knownVersion := r.controlNodes[round%len(r.controlNodes)], r.DescribeNode(node.Name).MapVersion
		connection, err := pool.Get(recipient.Address)
		if err != nil {
			r.t.Error(err)
			return
		}
		claim.Generation++
		sender := &peerpb.GossipState{
			RegionId:          regionID,
			Node:              node.Name,
			Address:           node.Address,
			ProtocolVersion:   peerpb.CurrentProtocol,
			RoutingMapVersion: knownVersion.Proto(),
		}
		roundContext, cancel := context.WithTimeout(ctx, time.Second)
		service := peerpb.NewGossipServiceClient(connection)
		request := &peerpb.GossipRequest{Sender: sender, Recipient: recipient.Name, Claim: claim}
		response, _ := service.Exchange(roundContext, request)
		if routing.ParseVersion(response.GetRecipient().GetRoutingMapVersion()).Compare(knownVersion) > 0 {
			service := cellindexv1.NewRoutingServiceClient(connection)
			request := &cellindexv1.GetRoutingMapRequest{KnownVersion: knownVersion.Proto()}
			_, _ = service.GetRoutingMap(roundContext, request)
		}
		concurrent.Sleep(roundContext, time.Second)
		cancel()
	}
}
