package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/shell"
	"github.com/vokara/cellindex/internal/control/status"
)

func newMoveListCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List running and recent moves, with the reason for each",
		Example: "  cellindex move list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return env.withControl(command.Context(), func(control *controlConnection) error {
				response, err := cellindexv1.NewMoveServiceClient(control).ListMoves(
					command.Context(),
					&cellindexv1.ListMovesRequest{},
				)
				if err != nil {
					return err
				}
				return printResult(env, response, buildMoveTable(response.Moves...).print)
			})
		},
	}
}

func newMoveCancelCommand(env *environment) *cobra.Command {
	var options waitOptions
	command := &cobra.Command{
		Use:   "cancel MOVE",
		Short: "Cancel a move",
		Long: `Cancel a move. The source keeps serving, and the destination deletes its copy.
A move that is already handed off cannot be canceled, and the command exits with 1.`,
		Example: "  cellindex move cancel move-k3t7qzv2ab",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			sendRequest := func(moves cellindexv1.MoveServiceClient) (*cellindexv1.Move, error) {
				return moves.CancelMove(command.Context(), &cellindexv1.CancelMoveRequest{Id: arguments[0]})
			}
			return options.runMoveRequest(command.Context(), env, cellindexv1.Move_CANCELED, sendRequest)
		},
	}
	options.addFlags(command.Flags())
	return command
}

func buildMoveTable(moves ...*cellindexv1.Move) table {
	rows := table{{"MOVE", "SUBJECT", "FROM", "TO", "STATE", "PROGRESS", "DURATION", "REASON"}}
	for _, move := range moves {
		subject, endTime := fmt.Sprintf("span %.4x..%.4x", move.Span.GetFirst(), move.Span.GetLast()), time.Now()
		if move.Bucket != "" {
			subject = move.Account + "/" + move.Bucket
		}
		if start, end := move.Span.GetStartKey(), move.Span.GetEndKey(); start != "" || end != "" {
			subject += " " + shell.QuoteWords(start, "..", end)
		}
		if move.EndTime != nil {
			endTime = move.EndTime.AsTime()
		}
		duration := endTime.Sub(move.StartTime.AsTime()).Round(100 * time.Millisecond)
		rows.addRow(move.Id, subject, move.Source, move.Destination, status.FormatEnum(move.State),
			describeMoveProgress(move), duration.String(), cmp.Or(move.CancelReason, move.Reason))
	}
	return rows
}

func describeMoveProgress(move *cellindexv1.Move) string {
	totalCount := max(move.RecordCount, move.CopiedRecordCount)
	progress := fmt.Sprintf("%s of %s records", humanize.Comma(move.CopiedRecordCount), humanize.Comma(totalCount))
	if move.WaitReason != "" {
		progress += "; waiting after: " + move.WaitReason
	}
	return progress
}
