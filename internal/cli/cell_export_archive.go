package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/control/recovery"
	"github.com/vokara/cellindex/internal/node/replicadir"
)

func newCellExportArchiveCommand(env *environment) *cobra.Command {
	var getUncommittedAction func() cellindexv1.UncommittedWrites_Action
	var key string
	command := &cobra.Command{
		Use:   "export-archive DIRECTORY " + string(bucketAddress) + " FILE",
		Short: "Export a bucket from an archived replica",
		Long: `Write a bucket in the format of 'cellindex bucket export', from a directory in the
archive/ of a node or a copy of one. The command runs on that machine.
'cellindex bucket import' loads the result; - is the standard output.

If the replica's log ends with writes to the bucket that are not known to be committed,
the command asks the region which of them a later leader has discarded, and omits those.
If any remain, it lists their keys, and requires --keep-uncommitted or
--discard-uncommitted. Otherwise it contacts no node.`,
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
			return replicadir.OpenArchive(vfs.Default, directory, func(archive replicadir.Archive) error {
				termStarts, err := export.chooseTermStarts(command.Context(), archive, getUncommittedAction())
				if err != nil {
					return err
				}
				return archive.Read(termStarts, func(reader kv.Reader) error {
					return export.writeFile(func(visit func(*cellindexv1.ExportBucketResponse) error) error {
						return scanArchivedPages(command.Context(), reader, address, key, visit)
					})
				})
			})
		},
	}
	command.Flags().StringVar(&key, "partition-key", "",
		"Export only the partition of a split bucket that has the object `KEY`")
	getUncommittedAction = addUncommittedFlags(command)
	return command
}

// chooseTermStarts returns those that end the log of archive where action and the records of its region say.
func (c *bulkCommand) chooseTermStarts(
	ctx context.Context, archive replicadir.Archive, action cellindexv1.UncommittedWrites_Action,
) ([]*peerpb.TermStart, error) {
	inspection, err := archive.Inspect(cell.InspectReplica, nil)
	if err != nil || c.selectBucketWrites(inspection.UncommittedWrites) == nil {
		return nil, err
	}
	if action == cellindexv1.UncommittedWrites_DISCARD {
		return []*peerpb.TermStart{recovery.NewTruncation(inspection)}, nil
	}
	termStarts, err := fetchTermStarts(ctx, c.env, archive.Manifest.GetOwner())
	if err != nil {
		fmt.Fprintf(c.env.stderr, "The region has not said which writes a later leader has discarded: %v\n", err)
	}
	if inspection, err = archive.Inspect(cell.InspectReplica, termStarts); err != nil {
		return nil, err
	}
	writes := c.selectBucketWrites(inspection.UncommittedWrites)
	if refusal := recovery.CheckUncommittedAction(writes, action); refusal != nil {
		// The standard output can be the exported file.
		printErr := printSections(c.env.stderr, tabulateUncommittedWrites(writes, len(writes.Keys)))
		return nil, withExitCode(exitRefused, errors.Join(refusal, printErr))
	}
	return termStarts, nil
}

// selectBucketWrites returns nil unless writes can include some of the bucket.
func (c *bulkCommand) selectBucketWrites(writes *cellindexv1.UncommittedWrites) *cellindexv1.UncommittedWrites {
	selected := &cellindexv1.UncommittedWrites{KeyCount: writes.GetKeyCount()}
	for _, key := range writes.GetKeys() {
		if key.Bucket == "" || (key.Account == c.account && key.Bucket == c.bucket) {
			selected.Keys = append(selected.Keys, key)
		} else {
			selected.KeyCount--
		}
	}
	if selected.KeyCount == 0 {
		return nil
	}
	return selected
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
	return termStarts, err
}

// scanArchivedPages exports a partition only if partitionKey selects it, so that none passes for a whole bucket.
func scanArchivedPages(
	ctx context.Context, reader kv.Reader, address dataAddress, partitionKey string,
	visit func(*cellindexv1.ExportBucketResponse) error,
) error {
	var partition routing.Span
	var otherRanges []string
	err := index.ScanBuckets(reader, routing.FullSpan, func(bucket index.BucketSummary) {
		span, position := bucket.Partition, routing.Position{Key: bucket.Key, ObjectKey: partitionKey}
		switch {
		case string(bucket.Account) != address.account || string(bucket.Name) != address.bucket:
		case !span.IsPartial() || (partitionKey != "" && span.Contains(position)):
			partition = span
		default:
			otherRanges = append(otherRanges, fmt.Sprintf("%q..%q", span.StartKey, span.EndKey))
		}
	})
	if err != nil {
		return err
	}
	if partition == (routing.Span{}) && len(otherRanges) > 0 {
		return fmt.Errorf("the bucket is split, and the archive has its keys %s; select one range with --partition-key",
			strings.Join(otherRanges, ", "))
	}
	export, err := index.OpenExport(reader, partition, address.account, address.bucket)
	if err != nil {
		return err
	}
	if err := cell.CheckCompleteCopy(reader, partition); err != nil {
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
