package index

import (
	"bytes"
	"errors"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// BucketExport reads every version of a bucket from a consistent view.
type BucketExport struct {
	bucket bucketReader
	// firstPage is nil once NewPage has returned it.
	firstPage *cellindexv1.ExportBucketResponse
}

// OpenExport returns the export of one partition of a bucket that exists in view.
func OpenExport(view kv.Reader, partition routing.Span, account, name string) (*BucketExport, error) {
	export := &BucketExport{firstPage: &cellindexv1.ExportBucketResponse{Partition: describeKeyRange(partition)}}
	err := export.bucket.open(view, partition, account, name)
	for _, kind := range recordKinds {
		if describeBucket := kind.onExport.describeBucket; err == nil && describeBucket != nil {
			err = describeBucket(&export.bucket, export.firstPage)
		}
	}
	return export, err
}

func (b *bucketReader) exportVersionCount(firstPage *cellindexv1.ExportBucketResponse) error {
	firstPage.TotalVersionCount = b.usage.countVersions()
	return nil
}

// CountVersions returns the number of versions and delete markers.
func (e *BucketExport) CountVersions() int64 { return e.bucket.usage.countVersions() }

// NewPage returns the next response, with versions. The first describes the whole bucket.
func (e *BucketExport) NewPage(versions ...*cellindexv1.ObjectVersion) *cellindexv1.ExportBucketResponse {
	page := e.firstPage
	if page == nil {
		page = &cellindexv1.ExportBucketResponse{TotalVersionCount: e.CountVersions(), Versioning: e.bucket.versioning}
	}
	page.Versions, e.firstPage = versions, nil
	return page
}

// ScanVersions visits the versions by key and then newest first, until visit returns an
// error. visit may retain its argument.
func (e *BucketExport) ScanVersions(visit func(*cellindexv1.ObjectVersion) error) (err error) {
	cursor, err := e.bucket.newVersionCursor(&listing{partition: e.bucket.getPartition()}, "")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cursor.close()) }()
	var previous *cellindexv1.ObjectVersion
	for valid := cursor.seek(e.bucket.start); valid; valid = cursor.next() {
		exported, err := e.describeVersion(string(cursor.key()), &cursor.selected)
		if err != nil {
			return err
		}
		if exported.Key == previous.GetKey() {
			exported.NewerVersionCount = previous.NewerVersionCount + 1
		} else {
			exported.IsLatest = new(true)
		}
		if previous == nil {
			exported.BucketVersioning, exported.BucketVersionCount = e.bucket.versioning, new(e.CountVersions())
		}
		if err := visit(exported); err != nil {
			return err
		}
		previous = exported
	}
	return nil
}

func (e *BucketExport) describeVersion(key string, source *version) (*cellindexv1.ObjectVersion, error) {
	exported := &cellindexv1.ObjectVersion{
		Key:            key,
		VersionId:      source.formatID(),
		LastModifiedMs: source.lastModifiedMs,
		DeleteMarker:   source.isDeleteMarker,
		WriteId:        int64(source.writeID()),
	}
	err := source.exportContent(exported)
	for _, kind := range recordKinds {
		if describeVersion := kind.onExport.describeVersion; err == nil && describeVersion != nil {
			err = describeVersion(&e.bucket, source, exported)
		}
	}
	return exported, err
}

func (v *version) exportContent(exported *cellindexv1.ObjectVersion) error {
	if !v.isDeleteMarker {
		exported.Size, exported.Etag, exported.Location = v.size, v.etag.String(), bytes.Clone(v.location)
	} else if len(v.attributes) == 0 {
		return nil
	}
	decoded, err := decodeAttributes(v.attributes)
	exported.ContentType, exported.SystemMetadata = decoded.contentType, decoded.system
	exported.UserMetadata, exported.Tags, exported.ExtendedAttributes = decoded.user, decoded.tags, decoded.extended
	return err
}

func (b *bucketReader) exportParts(source *version, exported *cellindexv1.ObjectVersion) error {
	if source.partCount == 0 {
		return nil
	}
	err := b.openParts(exported.Key, source.upload).scanParts(1, func(part *partRecord) error {
		exported.Parts = append(exported.Parts, part.describe())
		return nil
	})
	if err == nil && int64(len(exported.Parts)) != source.partCount {
		err = fmt.Errorf("version %q of key %s has %d parts, expected %d",
			exported.VersionId, quoteValue(exported.Key), len(exported.Parts), source.partCount)
	}
	return err
}
