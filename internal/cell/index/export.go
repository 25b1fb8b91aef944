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
type BucketExport struct{ bucket bucketReader }

// OpenExport returns the export of a bucket that exists in view.
func OpenExport(view kv.Reader, routingKey routing.Key, account, name string) (*BucketExport, error) {
	export := &BucketExport{}
	return export, export.bucket.open(view, routingKey, account, name)
}

// CountVersions returns the number of versions and delete markers.
func (e *BucketExport) CountVersions() int64 { return e.bucket.usage.countVersions() }

// NewPage returns a response with versions, and with the fields that describe the whole export.
func (e *BucketExport) NewPage(versions ...*cellindexv1.ObjectVersion) *cellindexv1.ExportBucketResponse {
	return &cellindexv1.ExportBucketResponse{
		Versions:          versions,
		TotalVersionCount: e.CountVersions(),
		Versioning:        e.bucket.versioning,
	}
}

// ScanVersions visits the versions by key and then newest first, until visit returns an
// error. visit may retain its argument.
func (e *BucketExport) ScanVersions(visit func(*cellindexv1.ObjectVersion) error) (err error) {
	cursor, err := e.bucket.newVersionCursor(listing{}, "")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cursor.close()) }()
	var previous *cellindexv1.ObjectVersion
	for valid := cursor.seek(""); valid; valid = cursor.next() {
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
	if source.isDeleteMarker {
		return exported, nil
	}
	decoded, err := decodeAttributes(source.attributes)
	exported.Size, exported.Etag, exported.Location = source.size, source.etag.String(), bytes.Clone(source.location)
	exported.ContentType, exported.SystemMetadata = decoded.contentType, decoded.system
	exported.UserMetadata, exported.Tags = decoded.user, decoded.tags
	if err != nil || source.partCount == 0 {
		return exported, err
	}
	err = e.bucket.openParts(source.upload).scanParts(1, func(part *partRecord) error {
		exported.Parts = append(exported.Parts, part.describe())
		return nil
	})
	if err == nil && int64(len(exported.Parts)) != source.partCount {
		err = fmt.Errorf("version %q of key %s has %d parts, expected %d",
			exported.VersionId, quoteValue(key), len(exported.Parts), source.partCount)
	}
	return exported, err
}
