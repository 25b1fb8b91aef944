// Package versioncheck keeps a node from exchanging peer calls and Raft messages with a node below peerpb.MinProtocol.
//
// From protocol version 5, a process declares its release in transport.UserAgent and in the name of its Raft streams.
// A node of version 4 declares nothing, so its version is read from its report.
//
// Invariant: that report is requested after the connection has been established. It is therefore from the process at
// the other end, or that process has ended. A node that is restarted with an older program inherits no result.
package versioncheck

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	reportTimeout = 3 * time.Second
	logInterval   = 10 * time.Second
)

// selfDescribingMethods carry the versions of both nodes, or change nothing and return the version of the recipient.
var selfDescribingMethods = map[string]bool{
	peerpb.GossipService_Exchange_FullMethodName:    true,
	peerpb.NodeService_GetNodeReport_FullMethodName: true,
}

// CheckVersion fails if the named node has a version below peerpb.MinProtocol.
func CheckVersion(node string, version uint32) error {
	if version >= peerpb.MinProtocol {
		return nil
	}
	return fmt.Errorf("%s has a protocol version below %d: upgrade one release at a time, or stop all nodes first",
		node, peerpb.MinProtocol)
}

// Checker checks the peers of one node. It is safe for concurrent use.
type Checker struct {
	logger   *slog.Logger
	logLimit rate.Sometimes
	pool     *transport.Pool
}

// New returns a Checker and a copy of dialer whose pools treat a node below peerpb.MinProtocol as unavailable.
// The caller closes Pool.
func New(dialer transport.Dialer, logger *slog.Logger) (*Checker, transport.Dialer) {
	c := &Checker{logger: logger, logLimit: rate.Sometimes{Interval: logInterval}}
	dialer.GRPCOptions = append(dialer.GRPCOptions, grpc.WithChainUnaryInterceptor(c.checkReport))
	dialer.ConnectionCheck = &transport.ConnectionCheck{
		ExemptMethods: selfDescribingMethods,
		Run: func(ctx context.Context, connection *grpc.ClientConn) error {
			return fetchReport(ctx, connection)
		},
	}
	c.pool = transport.NewPool(dialer)
	return c, dialer
}

// Pool returns a pool of the dialer that New has returned.
func (c *Checker) Pool() *transport.Pool { return c.pool }

func fetchReport(ctx context.Context, connection *grpc.ClientConn, options ...grpc.CallOption) error {
	_, err := peerpb.NewNodeServiceClient(connection).GetNodeReport(ctx, &peerpb.GetNodeReportRequest{}, options...)
	return err
}

// checkReport fails each GetNodeReport that an older node answers. The interceptor signature requires the type any.
func (c *Checker) checkReport(
	ctx context.Context, method string, request, response any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, response, connection, options...)
	if report, isReport := response.(*peerpb.NodeReport); isReport && err == nil {
		if err := CheckVersion(report.Name, report.ProtocolVersion); err != nil {
			c.logLimit.Do(func() { c.logger.Error("refused a node", "address", report.Address, "error", err) })
			return status.Error(codes.Unavailable, err.Error())
		}
	}
	return err
}

// CheckAddress succeeds if the node at address reports at least peerpb.MinProtocol.
func (c *Checker) CheckAddress(ctx context.Context, address string) error {
	connection, err := c.pool.GetAndRedial(address) // Another connection shows that the node runs.
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if err := fetchReport(ctx, connection, grpc.WaitForReady(true)); err != nil {
		return status.Errorf(codes.Unavailable, "check the version of %s: %s", address, status.Convert(err).Message())
	}
	return nil
}

// CheckCaller refuses the incoming call of ctx if an older node makes it to a peer service.
// getCaller returns the zero value if the caller has not identified itself as a node.
func (c *Checker) CheckCaller(ctx context.Context, method string, getCaller func(context.Context) routing.Node) error {
	if !peerpb.IsPeerMethod(method) || selfDescribingMethods[method] {
		return nil
	}
	userAgent := strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), "")
	if strings.HasPrefix(userAgent, transport.UserAgent) {
		return nil
	}
	if caller := getCaller(ctx); caller.Address != "" {
		return c.CheckAddress(ctx, caller.Address)
	}
	return status.Error(codes.FailedPrecondition, CheckVersion("the caller", 0).Error())
}
