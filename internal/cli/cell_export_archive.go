package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/control/recovery"
	"github.com/vokara/cellindex/internal/node/replicahost"
)

func newCellExportArchiveCommand(env *environment) *cobra.Command {
	var keepsUncommitted bool
	command := &cobra.Command{
		Use:   "export-archive DIRECTORY " + string(bucketAddress) + " FILE",
		Short: "Export a bucket from an archived replica",
		Long: `Write a bucket in the format of 'cellindex bucket export', from a directory in the
archive/ of a node or a copy of one. The command runs on that machine.
'cellindex bucket import' loads the result; - is the standard output.

If the replica's log ends with writes that are not known to be committed, the command
asks the region which of them a later leader has discarded, and omits those as
'cellindex cell recover --from-archive' does. Otherwise it contacts no node.`,
		Example: "  cellindex cell export-archive /var/lib/cellindex/archive/cell-017.1 acme/photos photos.jsonl",
		Args:    cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			address, err := parseDataAddress(arguments[1], bucketAddress)
			if err != nil {
				return err
			}
			directory, err := filepath.Abs(arguments[0])
			if err != nil {
				return err
			}
			export := &bulkCommand{dataAddress: address, path: arguments[2], env: env, progressTime: time.Now()}
			fetch := func(owner *peerpb.HostTarget, uncommittedKeyspaces []byte) ([]*peerpb.TermStart, error) {
				if keepsUncommitted || !recovery.IncludesBucketData(uncommittedKeyspaces) {
					return nil, nil
				}
				termStarts, err := fetchTermStarts(command.Context(), env, owner)
				if err != nil {
					return nil, withExitCode(exitRefused, fmt.Errorf("the archive ends with writes that a later "+
						"leader can have discarded, and only its region knows which: %w. Pass the --endpoints of that "+
						"region, or --keep-uncommitted, whose output can reference freed locations", err))
				}
				return termStarts, nil
			}
			return replicahost.ReadArchive(vfs.Default, directory, fetch, func(reader kv.Reader) error {
				return export.writeFile(func(visit func(*cellindexv1.ExportBucketResponse) error) error {
					return scanArchivedPages(command.Context(), reader, address, visit)
				})
			})
		},
	}
	command.Flags().BoolVar(&keepsUncommitted, "keep-uncommitted", false,
		"Contact no node, and export every write of the log, even one that has failed")
	return command
}

func fetchTermStarts(ctx context.Context, env *environment, owner *peerpb.HostTarget) ([]*peerpb.TermStart, error) {
	if owner == nil {
		return nil, errors.New("its manifest is unreadable")
	}
	request := &cellindexv1.ListTermStartsRequest{RegionId: owner.RegionId, Cell: routing.CellID(owner.CellId).String()}
	call := func(connection *grpc.ClientConn) (*cellindexv1.ListTermStartsResponse, error) {
		return cellindexv1.NewRecoveryServiceClient(connection).ListTermStarts(ctx, request)
	}
	response, err := callAnyEndpoint(ctx, env, call)
	var termStarts []*peerpb.TermStart
	for _, start := range response.GetTermStarts() {
		termStarts = append(termStarts, &peerpb.TermStart{
			CellId: owner.CellId, Incarnation: start.Incarnation, Term: start.Term, FirstIndex: start.FirstIndex,
		})
	}
	if status.Code(err) == codes.Unimplemented {
		return nil, fmt.Errorf("the endpoint is a router or runs the previous release: %w", err)
	}
	return termStarts, err
}

func scanArchivedPages(
	ctx context.Context, reader kv.Reader, address dataAddress, visit func(*cellindexv1.ExportBucketResponse) error,
) error {
	var routingKey routing.Key
	err := index.ScanBuckets(reader, routing.FullSpan, func(bucket index.BucketSummary) {
		if string(bucket.Account) == address.account && string(bucket.Name) == address.bucket {
			routingKey = bucket.Key
		}
	})
	if err != nil {
		return err
	}
	export, err := index.OpenExport(reader, routingKey, address.account, address.bucket)
	if err != nil {
		return err
	}
	if err := cell.CheckCompleteCopy(reader, routingKey); err != nil {
		return err
	}
	err = export.ScanVersions(func(version *cellindexv1.ObjectVersion) error {
		return cmp.Or(visit(export.NewPage(version)), ctx.Err())
	})
	if err != nil {
		return err
	}
	return visit(export.NewPage())
}
