package index

import (
	"bytes"
	"cmp"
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
	// keys is the exported part of the partition, and requestedEnd the end of the request's keys.
	keys         routing.Span
	requestedEnd string
	// start is the position of the first version, and next that of the one that ScanVersions visits.
	start, next exportPosition
}

// exportPosition is an ExportPosition. Its key is empty after the last version.
type exportPosition struct {
	key        string
	newerCount uint32
	sequence   sequence
}

// ValidateExport checks the fields of request other than its names.
func ValidateExport(request *cellindexv1.ExportBucketRequest) error {
	first, end := request.FindFirstKey(), request.Keys.GetEnd()
	if end != "" && first >= end {
		return newInvalidArgument(
			"keys.end is %s, expected a key above the first, %s",
			quoteValue(end),
			quoteValue(first),
		)
	}
	return cmp.Or(
		checkText("keys.start", request.Keys.GetStart(), maxKeySize),
		checkText("keys.end", end, maxKeySize),
		checkText("position.key", request.Position.GetKey(), maxKeySize))
}

// OpenExport returns the export of one partition of a bucket that exists in view.
func OpenExport(view kv.Reader, partition routing.Span, account, name string) (*BucketExport, error) {
	export := &BucketExport{firstPage: &cellindexv1.ExportBucketResponse{}}
	err := export.bucket.open(view, partition, account, name)
	export.keys, export.start.key = export.bucket.getPartition(), partition.StartKey
	for _, kind := range recordKinds {
		if describeBucket := kind.onExport.describeBucket; err == nil && describeBucket != nil {
			err = describeBucket(&export.bucket, export.firstPage)
		}
	}
	return export, err
}

func (b *bucketReader) exportVersioning(firstPage *cellindexv1.ExportBucketResponse) error {
	firstPage.Versioning = b.versioning
	return nil
}

// SelectVersions restricts e to a valid request whose first key is in the partition.
func (e *BucketExport) SelectVersions(request *cellindexv1.ExportBucketRequest) error {
	position := request.Position
	if id := e.bucket.id().String(); position != nil && position.BucketId != id {
		return cellindexv1.Errorf(cellindexv1.Error_NO_SUCH_BUCKET,
			"bucket %q was deleted during its export: position.bucket_id is %s, but it has ID %s",
			e.bucket.name, quoteValue(position.BucketId), id)
	}
	requested := e.keys
	requested.StartKey, requested.EndKey = request.FindFirstKey(), request.Keys.GetEnd()
	e.keys, _ = e.keys.Intersect(requested)
	if e.requestedEnd, e.start.key = requested.EndKey, requested.StartKey; position.GetKey() == e.start.key {
		e.start.newerCount, e.start.sequence = position.GetNewerVersionCount(), sequence(position.GetSequence())
	}
	return nil
}

func (e *BucketExport) isWholePartition() bool {
	return e.keys == e.bucket.getPartition() && e.start.newerCount == 0
}

// CountVersions returns the number of versions and delete markers of a whole partition, and otherwise 0.
func (e *BucketExport) CountVersions() int64 {
	if !e.isWholePartition() {
		return 0
	}
	return e.bucket.usage.countVersions()
}

// NewPage returns the next response, with versions. The first describes the whole bucket.
func (e *BucketExport) NewPage(versions ...*cellindexv1.ObjectVersion) *cellindexv1.ExportBucketResponse {
	page := e.firstPage
	if page == nil {
		page = &cellindexv1.ExportBucketResponse{Versioning: e.bucket.versioning}
	} else {
		page.Snapshot = &cellindexv1.KeyRange{Start: e.keys.StartKey, End: e.keys.EndKey}
	}
	page.Versions, page.TotalVersionCount, e.firstPage = versions, e.CountVersions(), nil
	return page
}

// GetNextPosition returns the position of the version that ScanVersions visits. After the scan
// it returns the start of the next partition, or nil at the end of the requested keys.
func (e *BucketExport) GetNextPosition() *cellindexv1.ExportPosition {
	if e.next.key == "" && e.keys.EndKey == e.requestedEnd {
		return nil
	}
	return &cellindexv1.ExportPosition{
		BucketId: e.bucket.id().String(), Key: cmp.Or(e.next.key, e.keys.EndKey),
		NewerVersionCount: e.next.newerCount, Sequence: uint64(e.next.sequence),
	}
}

// GetBegunKeys returns the keys whose newest version e has returned before GetNextPosition, or would have if they had
// one. A key that two snapshots share thereby gets the change cursor of the earlier.
func (e *BucketExport) GetBegunKeys() (begun routing.Span, isEmpty bool) {
	begun = e.keys
	if e.next.key != "" {
		begun.EndKey = e.next.findUnbegunKey()
	}
	begun.StartKey = e.start.findUnbegunKey()
	isAfterLastKey := begun.StartKey == "" && e.start.newerCount > 0
	return begun, isAfterLastKey || (begun.EndKey != "" && begun.StartKey >= begun.EndKey)
}

func (p exportPosition) findUnbegunKey() string {
	if p.newerCount == 0 {
		return p.key
	}
	return routing.FindNextBoundary(p.key)
}

// ScanVersions visits the versions by key and then newest first, until visit returns an
// error. visit may retain its argument.
func (e *BucketExport) ScanVersions(visit func(*cellindexv1.ObjectVersion) error) (err error) {
	cursor, err := e.bucket.newVersionCursor(&listing{partition: e.keys}, "")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cursor.close()) }()
	cursor.marker, cursor.markerSequence = e.start.key, latestMarkerSlot
	if e.start.newerCount > 0 {
		cursor.markerSequence = min(e.start.sequence, latestMarkerSlot-1) + 1
	}
	var count int64
	e.next = e.start
	for valid := cursor.seekStart(); valid; valid = cursor.next() {
		if key := cursor.key(); string(key) != e.next.key {
			e.next = exportPosition{key: string(key)}
		}
		e.next.sequence = cursor.selected.sequence
		exported, err := e.describeVersion(e.next.key, &cursor.selected)
		if err != nil {
			return err
		}
		if exported.NewerVersionCount = e.next.newerCount; e.next.newerCount == 0 {
			exported.IsLatest = new(true)
		}
		if count++; count == 1 {
			if exported.BucketVersioning = e.bucket.versioning; e.isWholePartition() {
				exported.BucketVersionCount = new(e.CountVersions())
			}
		}
		if err := visit(exported); err != nil {
			return err
		}
		e.next.newerCount++
	}
	if e.next = (exportPosition{}); cursor.err == nil && e.isWholePartition() && count != e.CountVersions() {
		return fmt.Errorf("the export has %d versions, expected %d", count, e.CountVersions())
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
			quoteVersionID(exported.VersionId), quoteValue(exported.Key), len(exported.Parts), source.partCount)
	}
	return err
}
