package cli

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"sync/atomic"

	"github.com/spf13/pflag"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// clientConfig returns the client settings that the global flags imply.
func (e *environment) clientConfig() client.Config {
	return client.Config{
		Endpoints: e.endpoints,
		RegionID:  e.region.getID(),
		GetTLS:    e.credentials.ClientConfig,
		Logger:    e.logger,
	}
}

func addClientZoneFlag(flags *pflag.FlagSet, zone *string) {
	flags.StringVar(zone, "zone", "", "Availability `ZONE` of this process, whose replicas and proxies it prefers")
}

// newClient connects to the region. The caller closes the client.
func (e *environment) newClient(ctx context.Context) (*client.Client, error) {
	return e.connectClient(ctx, e.clientConfig())
}

func (e *environment) connectClient(ctx context.Context, config client.Config) (*client.Client, error) {
	connected, err := client.New(ctx, config)
	if err != nil {
		return nil, e.explainEndpointError(err)
	}
	if err := e.region.Set(connected.Map().RegionId); err != nil {
		connected.Close()
		return nil, err
	}
	return connected, nil
}

// closedConnectionPattern matches gRPC's untyped errors for a plaintext connection that a TLS listener has closed.
var closedConnectionPattern = regexp.MustCompile("error reading server preface|broken pipe|connection reset")

// explainEndpointError names the flag that resolves a failed first call to an endpoint.
func (e *environment) explainEndpointError(err error) error {
	if errors.Is(err, client.ErrAmbiguousRegion) {
		return fmt.Errorf("%w\n--region-id pins the region", err)
	}
	if status.Code(err) == codes.Unimplemented {
		return fmt.Errorf("%w\n--endpoints takes the addresses of nodes, not of routers", err)
	}
	if e.credentials == nil && closedConnectionPattern.MatchString(err.Error()) {
		return fmt.Errorf("%w\n--certs-dir is required if the region uses TLS", err)
	}
	return err
}

// newDialer returns a dialer whose gRPC calls only the nodes of the command's region accept.
func (e *environment) newDialer() transport.Dialer {
	options := []grpc.DialOption{mapstore.RequireRegion(e.region.getID)}
	return transport.Dialer{TLS: e.credentials.ClientConfig, GRPCOptions: options}
}

// newPool returns a pool of gRPC connections to nodes. The caller closes it.
func (e *environment) newPool() *transport.Pool { return transport.NewPool(e.newDialer()) }

// commandRegion is the value of --region-id, or else the first region that the command has chosen.
// All steps of a command therefore address one region. It is safe for concurrent use.
type commandRegion struct {
	id atomic.Pointer[string]
}

func (r *commandRegion) getID() string {
	if id := r.id.Load(); id != nil {
		return *id
	}
	return ""
}

// Set implements pflag.Value. It refuses a second region.
func (r *commandRegion) Set(id string) error {
	if id == "" {
		return errors.New("the region ID is empty")
	}
	if r.id.CompareAndSwap(nil, &id) || r.getID() == id {
		return nil
	}
	return fmt.Errorf("region is %q, expected %q", id, r.getID())
}

func (r *commandRegion) String() string { return r.getID() }
func (r *commandRegion) Type() string   { return "string" }
