package cli

import (
	"bufio"
	"cmp"
	"context"
	"math"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/node/resources"
)

// objectListing is one run of "object list".
type objectListing struct {
	region            *client.Client
	address           dataAddress
	prefix, delimiter string
	includeVersions   bool
	// The position after the last page.
	keyMarker, versionIDMarker string
}

type listingPage struct {
	objects        []*cellindexv1.ObjectSummary
	commonPrefixes []string
	isTruncated    bool
}

func newObjectListCommand(env *environment) *cobra.Command {
	var listing objectListing
	var maxKeys uint32
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		go resources.TuneGarbageCollector(ctx)
		listing.region, listing.address, listing.prefix = region, address, address.key+listing.prefix
		env.hasResult = true
		output := bufio.NewWriterSize(env.stdout, 64<<10)
		var printer listingPrinter = &listingTable{output: output, includeVersions: listing.includeVersions}
		if env.outputFormat == "json" {
			printer = &listingJSON{output: terminalWriter{output}, includeVersions: listing.includeVersions}
		}
		return cmp.Or(listing.printPages(ctx, cmp.Or(int(maxKeys), math.MaxInt), printer), output.Flush())
	}
	command := &cobra.Command{
		Use:   "list " + string(prefixAddress),
		Short: "List the objects or versions in a bucket",
		Long: `List keys in byte order, to the end or to --max-keys. Entries are printed as they
arrive. Each page of 1,000 is a snapshot; the whole listing is not.`,
		Example: "  cellindex object list acme/photos/2026/ --delimiter /",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, prefixAddress, runCommand),
	}
	flags := command.Flags()
	flags.StringVar(&listing.prefix, "prefix", "", "List only keys that start with `PREFIX`")
	flags.StringVar(
		&listing.delimiter,
		"delimiter",
		"",
		"Group keys by the text up to the first `DELIMITER` after the prefix",
	)
	flags.StringVar(&listing.keyMarker, "start-after", "", "List only entries after `KEY`")
	flags.Uint32Var(&maxKeys, "max-keys", 0, "Stop after `COUNT` entries (default all)")
	flags.BoolVar(&listing.includeVersions, "versions", false, "List every version and delete marker")
	return command
}

func (l *objectListing) printPages(ctx context.Context, remainingCount int, printer listingPrinter) error {
	for isFirstPage := true; ; isFirstPage = false {
		page, err := l.fetchPage(ctx, int32(min(remainingCount, math.MaxInt32)))
		if err != nil {
			return err
		}
		if isFirstPage {
			printer.printHeader()
		}
		if err := printer.printPage(page); err != nil {
			return err
		}
		remainingCount -= len(page.objects) + len(page.commonPrefixes)
		if remainingCount == 0 || !page.isTruncated {
			return printer.printFooter(page.isTruncated)
		}
	}
}

func (l *objectListing) fetchPage(ctx context.Context, maxKeys int32) (listingPage, error) {
	if l.includeVersions {
		response, err := l.region.ListObjectVersions(ctx, &cellindexv1.ListObjectVersionsRequest{
			Account: l.address.account, Bucket: l.address.bucket, Prefix: l.prefix, Delimiter: l.delimiter,
			KeyMarker: l.keyMarker, VersionIdMarker: l.versionIDMarker, MaxKeys: &maxKeys,
		})
		l.keyMarker, l.versionIDMarker = response.GetNextKeyMarker(), response.GetNextVersionIdMarker()
		return listingPage{response.GetVersions(), response.GetCommonPrefixes(), response.GetIsTruncated()}, err
	}
	response, err := l.region.ListObjects(ctx, &cellindexv1.ListObjectsRequest{
		Account: l.address.account, Bucket: l.address.bucket, Prefix: l.prefix, Delimiter: l.delimiter,
		StartAfter: l.keyMarker, MaxKeys: &maxKeys,
	})
	l.keyMarker = response.GetNextMarker()
	return listingPage{response.GetObjects(), response.GetCommonPrefixes(), response.GetIsTruncated()}, err
}
