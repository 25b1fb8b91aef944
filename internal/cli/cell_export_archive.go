package cli

import (
	"cmp"
	"context"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/node/replicahost"
)

func newCellExportArchiveCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "export-archive DIRECTORY " + string(bucketAddress) + " FILE",
		Short: "Export a bucket from an archived replica",
		Long: `Write a bucket in the format of 'cellindex bucket export', from a directory in the
archive/ of a node or a copy of one. The command runs on that machine and contacts
no node. 'cellindex bucket import' loads the result; - is the standard output.`,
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
			return replicahost.ReadArchive(vfs.Default, directory, func(reader kv.Reader) error {
				return export.writeFile(func(visit func(*cellindexv1.ExportBucketResponse) error) error {
					return scanArchivedPages(command.Context(), reader, address, visit)
				})
			})
		},
	}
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
