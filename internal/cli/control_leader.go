package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

const (
	// controlSearchTimeout outlasts an election and the new leader's first round.
	controlSearchTimeout = 10 * time.Second
	// controlCallTimeout covers a round in progress and the command's own orders.
	controlCallTimeout = 30 * time.Second
	maxRefusalRowCount = 20
)

var errControlUnavailable = errors.New("the control cell is not serving")

// controlConnection calls the leader of the control cell.
type controlConnection struct {
	client *client.Client
	caller *peer.Caller
	// callTimeout limits one call to the leader.
	callTimeout time.Duration
}

// withControl runs use with a connection that it closes afterwards.
func (e *environment) withControl(ctx context.Context, use func(*controlConnection) error) error {
	regionClient, err := e.newClient(ctx)
	if err != nil {
		return err
	}
	defer regionClient.Close()
	pool := e.newPool()
	defer pool.Close()
	return use(&controlConnection{regionClient, peer.NewCaller(pool), controlCallTimeout})
}

// Invoke makes a controlConnection usable with generated gRPC clients. It first
// finds a leader with a read-only call, so errControlUnavailable implies that
// the request was never sent. Its signature is gRPC's.
func (c *controlConnection) Invoke(
	ctx context.Context, method string, request, response any, options ...grpc.CallOption,
) error {
	err := c.callLeader(ctx, controlSearchTimeout, time.Second, probeControlLeader)
	if err != nil && status.Code(err) != codes.PermissionDenied {
		return errors.Join(fmt.Errorf("%w: %w", errControlUnavailable, simplifyRPCError(err)), c.client.RefreshMap(ctx))
	}
	err = c.callLeader(ctx, c.callTimeout, c.callTimeout, func(ctx context.Context, connection *grpc.ClientConn) error {
		return connection.Invoke(ctx, method, request, response, options...)
	})
	return simplifyRPCError(err)
}

func probeControlLeader(ctx context.Context, connection *grpc.ClientConn) error {
	_, err := cellindexv1.NewAdminServiceClient(connection).ListOperations(ctx, &cellindexv1.ListOperationsRequest{})
	return err
}

// NewStream completes grpc.ClientConnInterface.
func (c *controlConnection) NewStream(
	context.Context, *grpc.StreamDesc, string, ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported
}

func (c *controlConnection) callLeader(
	ctx context.Context, timeout, attemptTimeout time.Duration, call func(context.Context, *grpc.ClientConn) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	target := peer.TargetIn(routing.MustParseMap(c.client.Map()), routing.ControlCell)
	target.AttemptTimeout = attemptTimeout
	_, err := peer.CallLeader(ctx, c.caller, target,
		func(ctx context.Context, connection *grpc.ClientConn) (struct{}, error) {
			return struct{}{}, call(ctx, connection)
		},
	)
	return err
}

func (c *controlConnection) admin() cellindexv1.AdminServiceClient {
	return cellindexv1.NewAdminServiceClient(c)
}

// explainRefusal gives a refused action exit code 3 and a description of the
// cells at risk. With --output json it also prints them to standard output.
func explainRefusal(env *environment, action string, err error) error {
	if status.Code(err) != codes.FailedPrecondition && !errors.Is(err, errControlUnavailable) {
		return err
	}
	var message strings.Builder
	fmt.Fprintf(&message, "%s refused: %v. Nothing was changed.", action, err)
	var printErr error
	for _, detail := range status.Convert(err).Details() {
		if refusal, found := detail.(*cellindexv1.Refusal); found && refusal.SizeVT() > 0 {
			printErr = errors.Join(describeRefusal(&message, refusal), printResult(env, refusal, table{}.print))
		}
	}
	return withExitCode(exitRefused, errors.Join(errors.New(message.String()), printErr))
}

func describeRefusal(message *strings.Builder, refusal *cellindexv1.Refusal) error {
	if count := refusal.RequiredConfirmedCount; count > 0 {
		message.WriteString("\n\n")
		err := buildExposureTable(refusal.ExposureBefore, refusal.ExposureAfter).print(message)
		fmt.Fprintf(message, "\nTo proceed, repeat the command with --confirm-count %d", count)
		return err
	}
	rows := table{{"CELL", "VOTERS", "HEALTHY", "REMAINING", "REQUIRED", "UNAVAILABLE"}}
	for _, cell := range refusal.Cells[:min(len(refusal.Cells), maxRefusalRowCount)] {
		rows.addRow(cell.Cell, fmt.Sprint(cell.VoterCount), strings.Join(cell.HealthyVoters, ","),
			fmt.Sprint(cell.RemainingCount), fmt.Sprint(cell.RequiredCount), strings.Join(cell.UnavailableVoters, ", "))
	}
	message.WriteString("\n\n")
	err := rows.print(message)
	if omittedCount := len(refusal.Cells) - maxRefusalRowCount; omittedCount > 0 {
		fmt.Fprintf(message, "and %d more cells, which --output json lists\n", omittedCount)
	}
	if len(refusal.SafeNodes) == 0 {
		message.WriteString("\nNo subset is safe now. Run 'cellindex status' to inspect the unavailable voters.")
	} else {
		fmt.Fprintf(message, "\nLargest safe subset: %s", strings.Join(refusal.SafeNodes, " "))
	}
	return err
}
