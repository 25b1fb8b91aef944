package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/status"
)

func newBucketMoveCommand(env *environment) *cobra.Command {
	var options waitOptions
	var key string
	request := &cellindexv1.MoveBucketRequest{}
	command := &cobra.Command{
		Use:   "move " + string(bucketAddress),
		Short: "Move a bucket to another cell while it serves",
		Long: `Copy a bucket to another cell, verify the copy, and hand the bucket over. Reads
continue, and writes wait only during the handoff. The move is refused if either
cell is not serving or the bucket does not fit. Ctrl-C and --wait-timeout stop
the progress output; the move continues until it ends or 'move cancel' stops it.

Exit codes: 0 moved, 1 error or canceled, 2 invalid usage, 3 refused, 4 wait timeout`,
		Example: "  cellindex bucket move acme/photos --to cell-007 --rate-limit 50MiB",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			address, err := parseDataAddress(arguments[0], bucketAddress)
			if err != nil {
				return err
			}
			request.Account, request.Bucket = address.account, address.bucket
			if command.Flags().Changed("key") {
				request.Key = &key
			}
			sendRequest := func(moves cellindexv1.MoveServiceClient) (*cellindexv1.Move, error) {
				move, err := moves.MoveBucket(command.Context(), request)
				return move, explainRefusal(env, "move of "+address.formatBucket(), err)
			}
			return options.runMoveRequest(command.Context(), env, cellindexv1.Move_SUCCEEDED, sendRequest)
		},
	}
	flags := command.Flags()
	flags.StringVar(
		&request.Destination,
		"to",
		"",
		"Destination `CELL` (default: the least used cell with enough space)",
	)
	flags.StringVar(&key, "key", "", "Move the partition of a split bucket that has the object `KEY`")
	flags.Var(
		(*byteSize)(&request.BytesPerSecond),
		"rate-limit",
		"Bytes to copy per second, before compression (default: the node's limit)",
	)
	options.addFlags(flags)
	return command
}

// runMoveRequest sends a request, waits for its move to end, and prints the move.
// It fails if the move ends in a state other than expected.
func (o *waitOptions) runMoveRequest(
	ctx context.Context, env *environment, expected cellindexv1.Move_State,
	send func(cellindexv1.MoveServiceClient) (*cellindexv1.Move, error),
) error {
	return env.withControl(ctx, func(control *controlConnection) error {
		moves := cellindexv1.NewMoveServiceClient(control)
		move, err := send(moves)
		if err != nil {
			return err
		}
		request := &cellindexv1.GetMoveRequest{Id: move.Id}
		if err := o.waitUntil(ctx, env, func(ctx context.Context) (progress string, isDone bool, err error) {
			if move, err = moves.GetMove(ctx, request); err != nil {
				return "", false, err
			}
			state := status.FormatEnum(move.State)
			progress = fmt.Sprintf("%s to %s: %s, %s", move.Id, move.Destination, state, describeMoveProgress(move))
			return progress, move.EndTime != nil, nil
		}); err != nil {
			return err
		}
		err = printResult(env, move, buildMoveTable(move).print)
		if err != nil || move.EndTime == nil || move.State == expected {
			return err
		}
		if move.State == cellindexv1.Move_CANCELED {
			return fmt.Errorf("%s was canceled: %s", move.Id, move.CancelReason)
		}
		return fmt.Errorf("%s was already handed off to %s", move.Id, move.Destination)
	})
}
