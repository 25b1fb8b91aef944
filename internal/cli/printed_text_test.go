package cli

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/shell/shelltest"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/control/status"
)

const testRegionID = "east"

func printTableText(t *testing.T, rows table) string {
	var output strings.Builder
	require.NoError(t, printResult(&environment{stdout: &output}, 0, rows.print))
	return output.String()
}

// pasteCommand passes the command in output through a shell and the program's own parser.
func pasteCommand(t *testing.T, output, name string) (operands []string, getFlag func(name string) string) {
	start := strings.LastIndex(output, "cellindex "+name)
	require.NotEqual(t, -1, start, output)
	commandLine, _, _ := strings.Cut(output[start:], "\n")
	command, arguments, err := newRootCommand(&environment{}).Find(shelltest.ReadArguments(t, "bash", commandLine))
	require.NoError(t, err)
	require.Equal(t, "cellindex "+name, command.CommandPath())
	require.NoError(t, command.ParseFlags(arguments), commandLine)
	getFlag = func(name string) string { return command.Flag(name).Value.String() }
	require.Equal(t, testRegionID, getFlag("region-id"), commandLine)
	return command.Flags().Args(), getFlag
}

func TestPrintedRestoreCommandNamesItsBucketAndRegion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	region, err := backup.OpenRegion("file://"+t.TempDir(), testRegionID)
	require.NoError(t, err)
	for range 150 {
		restore := &cellindexv1.RestoreBucketRequest{
			Account: shelltest.GenerateAccount(random), Bucket: "photos", Time: timestamppb.New(time.Unix(1<<30, 1)),
		}
		initialization := &cellindexv1.InitializeRegionResponse{
			RegionId: testRegionID, UnfinishedRestores: []*cellindexv1.RestoreBucketRequest{restore},
		}
		for _, message := range []string{
			listRestoreProblems(initialization)[0],
			region.OpenCell(1).NewUnfinishedRestoreError(restore).Error(),
			status.DescribeStoppedRestore(testRegionID, restore),
		} {
			operands, getFlag := pasteCommand(t, printTableText(t, table{{message}}), "bucket restore")
			require.Equal(t, []string{restore.Account + "/photos"}, operands)
			require.Equal(t, "true", getFlag("confirm"))
		}
	}
}

func TestPrintedRecoveryCommandsKeepTheirArguments(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		cell, node := shelltest.GenerateKey(random), shelltest.GenerateKey(random)
		archive := shelltest.GenerateKey(random)
		for name, plan := range map[string]*cellindexv1.CellRecoveryPlan{
			"cell recover":  {Source: &cellindexv1.CellRecoveryPlan_Replica{Node: node, Archive: archive}},
			"cell restore":  {BackupTime: timestamppb.Now()},
			"cell recreate": {},
		} {
			plan.Cell = cell
			var output strings.Builder
			require.NoError(t, printRecoveryPlan(&output, testRegionID, plan))
			operands, getFlag := pasteCommand(t, output.String(), name)
			require.Equal(t, []string{cell}, operands)
			if plan.Source != nil {
				require.Equal(t, []string{node, archive}, []string{getFlag("from"), getFlag("from-archive")})
			}
		}
		var output strings.Builder
		require.NoError(t, printSpanRepairPlan(&output, testRegionID, &cellindexv1.SpanRepairPlan{
			Spans: []*cellindexv1.SpanRepair{{Span: routing.FullSpan.Proto()}}, LossyOwners: []string{"$(a)"},
		}))
		_, getFlag := pasteCommand(t, output.String(), "cell repair-spans")
		require.Equal(t, "[$(a)]", getFlag("accept-loss-in"))
	}
}

func TestPrintedBoundaryIsOneArgument(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 150 {
		key := shelltest.GenerateKey(random)
		partitions := partitionList{[]partitionLocation{{Start: key}}}.buildTable()
		move := buildMoveTable(&cellindexv1.Move{Span: &cellindexv1.Span{StartKey: key}})
		operation := status.DescribeOperation(&cellindexv1.Operation{Boundary: key})
		_, moveBounds, _ := strings.Cut(strings.TrimPrefix(move[1][1], "span "), " ")
		for _, printed := range []string{partitions[1][0], moveBounds, strings.TrimPrefix(operation.Subject, " at ")} {
			arguments := shelltest.ReadArguments(t, "bash", "cellindex --at "+printTableText(t, table{{printed}}))
			require.Equal(t, []string{"--at", key}, arguments[:2])
		}
	}
}

func TestUsersTextCannotControlATerminal(t *testing.T) {
	const text = "a\x1b[2J\r\x7f\u009b\u202eb"
	requireHarmless := func(output string) {
		require.False(t, strings.ContainsAny(output, "\x1b\r\x7f\u009b\u202e"), "%q", output)
	}
	var output bytes.Buffer
	object := &cellindexv1.ObjectSummary{Key: text + "\n", VersionId: text + "\n", Etag: text + "\n"}
	(&listingTable{output: &output, includeVersions: true}).printRow(buildListingRow(object))
	require.Equal(t, 1, strings.Count(output.String(), "\n"))
	require.NoError(t, printResult(&environment{stdout: &output}, 0, printLine(text)))
	Run(t.Context(), []string{"status", "--" + text}, &output, &output)
	requireHarmless(output.String())

	output.Reset()
	require.NoError(t, printResult(&environment{stdout: &output, outputFormat: "json"}, object, nil))
	requireHarmless(output.String())
	var decoded struct{ Key string }
	require.NoError(t, json.Unmarshal(output.Bytes(), &decoded))
	require.Equal(t, object.Key, decoded.Key)
}
