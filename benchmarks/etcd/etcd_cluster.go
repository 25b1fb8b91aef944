package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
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
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	// memberSubcommand makes this program an etcd member. A memberConfig in JSON follows it.
	memberSubcommand     = "etcd-member"
	loopbackHost         = "127.0.0.1"
	connectionsPerMember = 2
	backendQuota         = 16 << 30
)

type memberConfig struct {
	Index     int
	Directory string
	Addresses [memberCount]memberAddresses
}

// memberAddresses has a separate HTTP address, because etcd otherwise serves
// gRPC over TLS through net/http, which is slower.
type memberAddresses struct{ Peer, GRPC, HTTP string }

func formatMemberName(index int) string { return fmt.Sprintf("etcd-%d", index+1) }

func (c memberConfig) certsDirectory() string { return filepath.Join(c.Directory, "etcd-certs") }

// etcdCluster is one cluster, with two ways to call it.
type etcdCluster struct{ batched, unbatched *system }

func (e *experiment) startEtcd(ctx context.Context) (*etcdCluster, error) {
	config := memberConfig{Directory: e.directory}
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
		e.addCleanup(func() { connection.Close() })
		unbatched.clients = append(unbatched.clients, etcdserverpb.NewKVClient(connection))
	}
	var members []*devcluster.Process
	for config.Index = range memberCount {
		member, err := config.startProcess()
		if err != nil {
			return nil, err
		}
		e.addCleanup(member.Kill)
		members = append(members, member)
	}
	unbatchedTarget := newEtcdTarget(unbatched)
	batchedTarget := unbatchedTarget
	batchedTarget.store = startBatchedStore(ctx, unbatched.clients)
	newSystem := func(name string, target etcdTarget) *system {
		return &system{name: name, members: members, target: target, waitUntilServing: unbatched.waitUntilServing}
	}
	return &etcdCluster{newSystem("batched etcd", batchedTarget), newSystem("unbatched etcd", unbatchedTarget)}, nil
}

func (c *memberConfig) chooseAddresses() error {
	for i := range c.Addresses {
		member := &c.Addresses[i]
		for _, address := range []*string{&member.Peer, &member.GRPC, &member.HTTP} {
			listener, err := net.Listen("tcp", loopbackHost+":0")
			if err != nil {
				return err
			}
			defer listener.Close()
			*address = listener.Addr().String()
		}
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
		Hosts:    []string{loopbackHost},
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
			"env", fmt.Sprintf("GOGC=%d", raisedGCPercent), executable, memberSubcommand, string(encoded),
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
