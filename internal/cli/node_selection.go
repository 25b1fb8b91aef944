package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/textfile"
	"github.com/vokara/cellindex/internal/control/status"
)

const nodeSelectionUsage = " (NODE... | --rack RACK | --zone ZONE | --nodes-file FILE)"

// selectNodes adds the flags that select nodes to command, and makes it call run.
func selectNodes(
	env *environment, command *cobra.Command, run func(context.Context, *cellindexv1.NodeSelector) error,
) *cobra.Command {
	var racks, zones []string
	var listPath string
	command.Use += nodeSelectionUsage
	command.Flags().StringSliceVar(&racks, "rack", nil, "Select every node in `RACK`")
	command.Flags().StringSliceVar(&zones, "zone", nil, "Select every node in `ZONE`")
	command.Flags().StringVar(&listPath, "nodes-file", "",
		"Select the nodes that `FILE` names, one per line; # starts a comment")
	restrictToCommandLine(command, "rack", "zone", "nodes-file")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		selector := &cellindexv1.NodeSelector{
			Nodes: splitNames(strings.Join(arguments, " ")), Racks: racks, Zones: zones,
		}
		if listPath != "" {
			listedNodes, err := readNodeList(command.Context(), env, listPath)
			if err != nil {
				return err
			}
			selector.Nodes = append(selector.Nodes, listedNodes...)
		}
		if len(selector.Nodes)+len(racks)+len(zones) == 0 {
			return withExitCode(exitUsage, errors.New("no node is selected, expected"+nodeSelectionUsage))
		}
		return run(command.Context(), selector)
	}
	return command
}

func readNodeList(ctx context.Context, env *environment, path string) ([]string, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	regionClient, err := env.newClient(ctx)
	if err != nil {
		return nil, err
	}
	defer regionClient.Close()
	nodes, err := parseNodeList(string(content), func(name string) bool {
		_, found := routing.MustParseMap(regionClient.Map()).Node(name)
		return found
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return nodes, nil
}

// releaseNodes takes the selected nodes out of their operations of kind.
func releaseNodes(
	ctx context.Context, env *environment, request *cellindexv1.ReleaseNodesRequest,
) (released *cellindexv1.NodeSelector, err error) {
	err = env.withControl(ctx, func(control *controlConnection) error {
		released, err = control.admin().ReleaseNodes(ctx, request)
		if grpcstatus.Code(err) == codes.FailedPrecondition {
			return explainRefusal(env, "release", err)
		} else if err != nil {
			return err
		}
		verb := "Released"
		if request.DryRun {
			verb = "Would release"
		}
		return printResult(
			env,
			released,
			printLine(
				fmt.Sprintf("%s from %s: %s", verb, status.FormatEnum(request.Kind), strings.Join(released.Nodes, " ")),
			),
		)
	})
	return released, err
}
