package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"

	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/harness"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	// memberSubcommand makes this program an etcd member. A memberConfig in JSON follows it.
	memberSubcommand     = "etcd-member"
	connectionsPerMember = 2
	backendQuota         = 16 << 30
)

type memberConfig struct {
	Index     int
	Directory string
	Addresses [harness.MemberCount]memberAddresses
}

// memberAddresses has a separate HTTP address, because etcd otherwise serves
// gRPC over TLS through net/http, which is slower.
type memberAddresses struct{ Peer, GRPC, HTTP string }

func formatMemberName(index int) string { return fmt.Sprintf("etcd-%d", index+1) }

func (c memberConfig) certsDirectory() string { return filepath.Join(c.Directory, "etcd-certs") }

// etcdCluster is one preloaded cluster, with two ways to call it.
type etcdCluster struct{ batched, unbatched *harness.System }

func startEtcd(ctx context.Context, e *harness.Experiment) (*etcdCluster, error) {
	config := memberConfig{Directory: e.Directory}
	if err := config.chooseAddresses(); err != nil {
		return nil, err
	}
	credentials, err := issueCredentials(config.certsDirectory())
	if err != nil {
		return nil, err
	}
	unbatched, transportCredentials := &unbatchedStore{}, grpccredentials.NewTLS(credentials.ClientConfig())
	for _, member := range slices.Repeat(config.Addresses[:], connectionsPerMember) {
		connection, err := grpc.NewClient(member.GRPC, grpc.WithTransportCredentials(transportCredentials))
		if err != nil {
			return nil, err
		}
		e.AddCleanup(func() { connection.Close() })
		unbatched.clients = append(unbatched.clients, etcdserverpb.NewKVClient(connection))
	}
	var members []*devcluster.Process
	for config.Index = range harness.MemberCount {
		member, err := config.startProcess()
		if err != nil {
			return nil, err
		}
		e.AddCleanup(member.Kill)
		members = append(members, member)
	}
	unbatchedTarget := newEtcdTarget(unbatched)
	batchedTarget := unbatchedTarget
	batchedTarget.store = startBatchedStore(ctx, unbatched.clients)
	cluster := harness.Cluster{Name: "etcd", Members: members, WaitUntilServing: unbatched.waitUntilServing}
	newSystem := func(name string, target etcdTarget) *harness.System {
		connect := func(context.Context) (bench.Target, func(), error) { return target, func() {}, nil }
		return &harness.System{Name: name, Load: e.PeakLoad, Connect: connect, SumCPUSeconds: cluster.SumCPUSeconds}
	}
	started := &etcdCluster{newSystem("batched etcd", batchedTarget), newSystem("unbatched etcd", unbatchedTarget)}
	return started, e.PreloadAndPin(ctx, cluster, unbatchedTarget)
}

func (c *memberConfig) chooseAddresses() error {
	const addressesPerMember = 3
	addresses, err := harness.ChooseAddresses(addressesPerMember * len(c.Addresses))
	if err != nil {
		return err
	}
	for i := range c.Addresses {
		own := addresses[addressesPerMember*i:]
		c.Addresses[i] = memberAddresses{Peer: own[0], GRPC: own[1], HTTP: own[2]}
	}
	return nil
}

// issueCredentials creates one certificate for all members and the client.
func issueCredentials(directory string) (*security.Credentials, error) {
	const validity = 24 * time.Hour
	authority, err := security.CreateAuthority(2 * validity)
	if err != nil {
		return nil, err
	}
	request := security.CertificateRequest{
		Identity: security.Identity{Name: "etcd", Role: security.RoleNode},
		Hosts:    []string{harness.LoopbackHost},
		Validity: validity,
	}
	if err := security.IssueToDirectory(directory, authority, request); err != nil {
		return nil, err
	}
	return security.LoadCredentials(directory)
}

func (c memberConfig) startProcess() (*devcluster.Process, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	name := formatMemberName(c.Index)
	process := &devcluster.Process{
		Name:    name,
		LogFile: filepath.Join(c.Directory, name+".log"),
		Command: []string{
			"env", fmt.Sprintf("GOGC=%d", harness.GCPercent), executable, memberSubcommand, string(encoded),
		},
	}
	return process, process.Start()
}

func runEtcdMember(ctx context.Context, encodedConfig string) error {
	var member memberConfig
	if err := json.Unmarshal([]byte(encodedConfig), &member); err != nil {
		return err
	}
	server, err := embed.StartEtcd(member.newServerConfig())
	if err != nil {
		return err
	}
	defer server.Close()
	select {
	case <-ctx.Done():
		return nil
	case err := <-server.Err():
		return err
	}
}

// newServerConfig leaves history compaction off, so etcd's results exclude its cost.
func (c memberConfig) newServerConfig() *embed.Config {
	makeURLs := func(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }
	var peers []string
	for i, addresses := range c.Addresses {
		peers = append(peers, formatMemberName(i)+"=https://"+addresses.Peer)
	}
	own, config := c.Addresses[c.Index], embed.NewConfig()
	config.Name = formatMemberName(c.Index)
	config.Dir = filepath.Join(c.Directory, config.Name)
	config.InitialCluster = strings.Join(peers, ",")
	config.ListenPeerUrls, config.AdvertisePeerUrls = makeURLs(own.Peer), makeURLs(own.Peer)
	config.ListenClientUrls, config.AdvertiseClientUrls = makeURLs(own.GRPC), makeURLs(own.GRPC)
	config.ListenClientHttpUrls = makeURLs(own.HTTP)
	config.QuotaBackendBytes, config.LogLevel = backendQuota, "error"
	config.PeerTLSInfo = transport.TLSInfo{
		CertFile:       filepath.Join(c.certsDirectory(), "tls.crt"),
		KeyFile:        filepath.Join(c.certsDirectory(), "tls.key"),
		TrustedCAFile:  filepath.Join(c.certsDirectory(), "ca.crt"),
		ClientCertAuth: true,
	}
	config.ClientTLSInfo = config.PeerTLSInfo
	return config
}
