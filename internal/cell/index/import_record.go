package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// importRecord is one partition's progress of the import that is creating its bucket, or has created it.
//
// Invariant: while an import is incomplete, its bucket does not exist and cannot be
// created. No request therefore reads or writes the import's rows.
type importRecord struct {
	id         string
	isComplete bool
	// isStaged means that a partition of a split bucket has had its last batch, and waits for FinishImport.
	isStaged bool
	// hidesBucket is set if an empty bucket existed when the import began.
	hidesBucket bool
	versioning  cellindexv1.Bucket_Versioning
	// usage counts the stored versions and delete markers.
	usage usage
	// The import's uploads follow baseSequence. lastSequence is the highest that it has used.
	baseSequence, lastSequence sequence
	// cursorKey and cursorSequence identify the last stored version.
	cursorKey      string
	cursorSequence sequence
}

const (
	completeImportFlag = 1 << iota
	stagedImportFlag
)

func (r *importRecord) encode(buffer []byte) []byte {
	buffer = appendField(buffer, r.id)
	buffer = append(buffer, selectFlag(r.isComplete, completeImportFlag)|selectFlag(r.isStaged, stagedImportFlag))
	buffer = append(buffer, selectFlag(r.hidesBucket, 1), byte(r.versioning))
	buffer = appendInteger(r.usage.noncurrent.encode(r.usage.current.encode(buffer)), r.usage.deleteMarkerCount)
	buffer = appendInteger(appendInteger(buffer, r.baseSequence), r.lastSequence)
	return r.usage.classes.encodeSuffix(appendInteger(appendField(buffer, r.cursorKey), r.cursorSequence))
}

// readImport returns the zero importRecord if none is stored.
func (b *bucketReader) readImport() (importRecord, error) {
	encoded, found, err := b.reader.Get(importRecordLayout.encodePartitionKey(b.getStart()))
	if !found {
		return importRecord{}, err
	}
	d := decoder{remaining: encoded}
	id, flags := d.readString(), d.readByte()
	record := importRecord{
		id:             id,
		isComplete:     flags&completeImportFlag != 0,
		isStaged:       flags&stagedImportFlag != 0,
		hidesBucket:    d.readByte() != 0,
		versioning:     cellindexv1.Bucket_Versioning(d.readByte()),
		usage:          usage{current: d.readTotals(), noncurrent: d.readTotals(), deleteMarkerCount: d.readInteger()},
		baseSequence:   d.readSequence(),
		lastSequence:   d.readSequence(),
		cursorKey:      d.readString(),
		cursorSequence: d.readSequence(),
	}
	record.usage.classes = d.readClassBreakdown()
	return record, d.finish("import record", encoded)
}

func (b *bucketWriter) writeImport(record *importRecord) {
	b.set(importRecordLayout.encodePartitionKey(b.getStart()), record.encode(b.valueBuffer))
}

func (r *importRecord) isIncomplete() bool { return r.id != "" && !r.isComplete }

// countVersions includes delete markers.
func (u *usage) countVersions() int64 {
	return u.current.count + u.noncurrent.count + u.deleteMarkerCount
}

// selectVersions returns the counters of versions and delete markers.
func (u *usage) selectVersions() usage {
	return usage{
		current: u.current, noncurrent: u.noncurrent, deleteMarkerCount: u.deleteMarkerCount, classes: u.classes,
	}
}

// checkNoIncompleteImport guards the creation of a bucket.
func (b *bucketReader) checkNoIncompleteImport() error {
	record, err := b.readImport()
	if err != nil || !record.isIncomplete() {
		return err
	}
	return cellindexv1.Errorf(cellindexv1.Error_BUCKET_ALREADY_OWNED_BY_YOU,
		"bucket %q of account %q has an incomplete import of %d versions; finish it with its input, or cancel it",
		b.name, b.account, record.usage.countVersions())
}

// clearImportKeyspace deletes the import record and the aliases.
func (d *bucketDeletion) clearImportKeyspace() error {
	record, err := d.readImport()
	hasAliases := record.id != "" || d.start != ""
	if err == nil && !hasAliases { // PutVersion and a restore write aliases without an import.
		hasAliases, err = hasRows(d.reader, d.encodeRows(importKeyspace))
	}
	if hasAliases {
		d.writer.DeleteRange(d.encodeRows(importKeyspace))
		d.deletePartitionImport()
	}
	return err
}

// An alias maps a version ID that another system has assigned to the version's sequence.
// It outlives the version, so that the ID remains a valid version_id_marker.
func encodeAliasKey(routingKey routing.Key, key, versionID string) []byte {
	return append(append(encodeShiftedKey(importKeyspace, routingKey, key), 0), versionID...)
}

// resolveVersionID is parseVersionID for a key that may have imported versions.
func (b *bucketReader) resolveVersionID(field, key, versionID string) (sequence, error) {
	encoded, isAlias, err := b.reader.Get(encodeAliasKey(b.routingKey, key, versionID))
	if err != nil {
		return 0, err
	}
	if !isAlias {
		return parseVersionID(field, versionID)
	}
	d := decoder{remaining: encoded}
	aliased := d.readSequence()
	return aliased, d.finish("alias", encoded)
}
