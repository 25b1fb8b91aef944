// Package versioncheck keeps a node from exchanging peer calls and Raft messages with a node below peerpb.MinProtocol.
//
// A caller declares its release in transport.UserAgent and in the name of its Raft streams. The version of the
// recipient of a call is read from its report.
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
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const logInterval = 10 * time.Second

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

// checker is safe for concurrent use.
type checker struct {
	logger   *slog.Logger
	logLimit rate.Sometimes
}

// WrapDialer returns a copy of dialer whose pools treat a node below peerpb.MinProtocol as unavailable.
func WrapDialer(dialer transport.Dialer, logger *slog.Logger) transport.Dialer {
	c := &checker{logger: logger, logLimit: rate.Sometimes{Interval: logInterval}}
	dialer.GRPCOptions = append(dialer.GRPCOptions, grpc.WithChainUnaryInterceptor(c.checkReport))
	dialer.ConnectionCheck = &transport.ConnectionCheck{ExemptMethods: selfDescribingMethods, Run: fetchReport}
	return dialer
}

func fetchReport(ctx context.Context, connection *grpc.ClientConn) error {
	_, err := peerpb.NewNodeServiceClient(connection).GetNodeReport(ctx, &peerpb.GetNodeReportRequest{})
	return err
}

// checkReport fails each GetNodeReport that an older node answers. The interceptor signature requires the type any.
func (c *checker) checkReport(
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

// CheckCaller refuses the incoming call of ctx if an older node makes it to a peer service.
func CheckCaller(ctx context.Context, method string) error {
	if !peerpb.IsPeerMethod(method) || selfDescribingMethods[method] {
		return nil
	}
	userAgent := strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), "")
	if strings.HasPrefix(userAgent, transport.UserAgent) {
		return nil
	}
	return status.Error(codes.FailedPrecondition, CheckVersion("the caller", 0).Error())
}
