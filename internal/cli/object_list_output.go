package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/router/apijson"
)

// listingPrinter prints a listing page by page, because a bucket can hold more
// entries than fit in memory. Its output is buffered, so the caller learns of a
// write error when it flushes.
type listingPrinter interface {
	printHeader()
	printPage(listingPage) error
	printFooter(isTruncated bool) error
}

// listingTable prints columns of fixed width, with the key last.
type listingTable struct {
	output          io.Writer
	includeVersions bool
}

type listingRow struct {
	versionID, state, lastModified, size, etag, key string
}

func (t *listingTable) printRow(row listingRow) {
	if t.includeVersions {
		fmt.Fprintf(t.output, "%-16s  %-10s  ", escapeText(row.versionID), row.state)
	}
	fmt.Fprintf(
		t.output,
		"%-20s  %14s  %-32s  %s\n",
		row.lastModified,
		row.size,
		escapeText(row.etag),
		escapeText(row.key),
	)
}

func (t *listingTable) printHeader() {
	t.printRow(listingRow{"VERSION", "STATE", "LAST MODIFIED", "SIZE", "ETAG", "KEY"})
}

func (t *listingTable) printPage(page listingPage) error {
	for objects, prefixes := page.objects, page.commonPrefixes; len(objects)+len(prefixes) > 0; {
		if len(prefixes) == 0 || (len(objects) > 0 && objects[0].Key < prefixes[0]) {
			t.printRow(buildListingRow(objects[0]))
			objects = objects[1:]
		} else {
			t.printRow(listingRow{"-", "-", "-", "prefix", "-", prefixes[0]})
			prefixes = prefixes[1:]
		}
	}
	return nil
}

func buildListingRow(object *cellindexv1.ObjectSummary) listingRow {
	row := listingRow{
		versionID:    object.VersionId,
		state:        "noncurrent",
		lastModified: formatUnixMilliseconds(object.LastModifiedMs),
		size:         strconv.FormatInt(object.Size, 10),
		etag:         cmp.Or(object.Etag, "-"),
		key:          object.Key,
	}
	if object.IsLatest {
		row.state = "latest"
	}
	if object.DeleteMarker {
		row.size = "delete-marker"
	}
	return row
}

func (t *listingTable) printFooter(bool) error { return nil }

// listingJSON prints one document with the field names of the API's response.
type listingJSON struct {
	output          io.Writer
	includeVersions bool
	separator       string
	commonPrefixes  []string
}

func (j *listingJSON) printHeader() {
	field := "objects"
	if j.includeVersions {
		field = "versions"
	}
	fmt.Fprintf(j.output, "{\n  %q: [", field)
}

func (j *listingJSON) printPage(page listingPage) (err error) {
	j.commonPrefixes = append(j.commonPrefixes, page.commonPrefixes...)
	var encoded []byte
	for _, object := range page.objects {
		if encoded, err = apijson.Append(encoded[:0], object); err != nil {
			return err
		}
		fmt.Fprintf(j.output, "%s\n    %s", j.separator, encoded)
		j.separator = ","
	}
	return nil
}

func (j *listingJSON) printFooter(isTruncated bool) error {
	prefixes, err := json.Marshal(append([]string{}, j.commonPrefixes...))
	fmt.Fprintf(j.output, "\n  ],\n  \"commonPrefixes\": %s,\n  \"isTruncated\": %t\n}\n", prefixes, isTruncated)
	return err
}
