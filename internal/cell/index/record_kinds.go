package index

import (
	"bytes"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/changecursor"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// recordKind says what each operation on a whole bucket does with one kind of record. No field is zero: a kind
// that an operation ignores names the rule for that. Moves, backups and recoveries copy whole keyspaces.
type recordKind struct {
	name   string
	layout keyLayout
	// minProtocolVersion is the lowest with which a cell writes the kind.
	minProtocolVersion uint32
	order              keyOrder

	onDeletion *deletionRule
	onRestore  *restoreRule
	onExport   *exportRule
	onImport   *importRule
	// verifyRecords checks the records of an existing bucket, and adds its versions to counted.
	verifyRecords func(b *bucketReader, counted *usage) error
	// countRecords is the kind's share of BucketSummary.RecordCount, by which cells and spans are sized.
	countRecords func(*usage) int64
}

// keyOrder says how the records of a kind divide when a bucket is split at an object key.
type keyOrder uint8

const (
	// byObjectKey and byShiftedKey mean that the object key follows the routing key, so a key range is one range.
	byObjectKey keyOrder = iota + 1
	byShiftedKey
	// perPartition records describe no object, so each partition has its own.
	perPartition
	// perStream records belong to object keys, but are ordered by a sequence or a hash. A garbageTransfer divides them.
	perStream
	// inFirstPartition records describe a finished operation on the whole bucket, or one that excludes a split.
	inFirstPartition
	// replacedByMigration records are absent from a bucket with orderedRows, which a split requires.
	replacedByMigration
)

// everyProtocolVersion is the minProtocolVersion of the kinds that every supported cell writes.
const everyProtocolVersion = peerpb.MinCellProtocol

// recordKinds ascends by keyspace. A storage key belongs to the first kind whose layout it matches.
var recordKinds = []*recordKind{
	{
		name: "bucket", layout: keyLayout{bucketKeyspace, "", anySize},
		minProtocolVersion: everyProtocolVersion, order: perPartition,
		onDeletion:    &deletionRule{apply: (*bucketDeletion).markDeleted},
		onRestore:     restoredByFirstStep,
		onExport:      &exportRule{describeBucket: (*bucketReader).exportVersioning},
		onImport:      &importRule{commit: (*bucketWriter).createImportedBucket},
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "current version", layout: keyLayout{currentKeyspace, "", anySize},
		minProtocolVersion: everyProtocolVersion, order: byObjectKey,
		onDeletion: refusesDeletion, onRestore: restoredByVersion, onExport: exportedAsLines, onImport: importedAsRows,
		verifyRecords: (*bucketReader).verifyCurrentVersions,
		countRecords:  func(u *usage) int64 { return u.current.count },
	},
	{
		name: "history entry", layout: keyLayout{historyKeyspace, "", anySize},
		minProtocolVersion: everyProtocolVersion, order: byShiftedKey,
		onDeletion: refusesDeletion, onRestore: restoredByVersion, onExport: exportedAsLines, onImport: importedAsRows,
		verifyRecords: (*bucketReader).verifyHistory,
		countRecords:  func(u *usage) int64 { return u.noncurrent.count + u.deleteMarkerCount },
	},
	{
		name: "upload", layout: keyLayout{uploadKeyspace, "", anySize},
		minProtocolVersion: everyProtocolVersion, order: byShiftedKey,
		onDeletion: &deletionRule{check: (*bucketDeletion).listUploads, apply: (*bucketDeletion).abortUploads},
		onRestore:  notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: func(u *usage) int64 { return u.uploadCount },
	},
	{
		name: "legacy part", layout: legacyPartLayout,
		minProtocolVersion: everyProtocolVersion, order: replacedByMigration,
		onDeletion:    keptOnDeletion, // Garbage records own them.
		onRestore:     readByRestore,
		onExport:      exportedWithParts,
		onImport:      &importRule{cancel: (*bucketWriter).deleteImportedLegacyParts},
		verifyRecords: (*bucketReader).verifyNoLegacyParts, countRecords: countNoRecords,
	},
	{
		name: "legacy completion", layout: legacyCompletionLayout,
		minProtocolVersion: everyProtocolVersion, order: replacedByMigration,
		onDeletion: &deletionRule{apply: (*bucketDeletion).deleteLegacyCompletions},
		onRestore:  notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "garbage chunk", layout: keyLayout{garbageKeyspace, "", 8},
		minProtocolVersion: everyProtocolVersion, order: perStream,
		onDeletion: keptOnDeletion, onRestore: notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: func(u *usage) int64 { return u.garbage.count },
	},
	{
		name: "restore record", layout: restoreRecordLayout,
		minProtocolVersion: everyProtocolVersion, order: perPartition,
		onDeletion: keptOnDeletion, onRestore: readByRestore, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "restore hold", layout: restoreHoldLayout,
		minProtocolVersion: everyProtocolVersion, order: perPartition,
		onDeletion: &deletionRule{apply: (*bucketDeletion).markRestoreHoldDeleted},
		onRestore:  notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "inherited restore", layout: inheritedRestoreLayout,
		minProtocolVersion: everyProtocolVersion, order: inFirstPartition,
		onDeletion: keptOnDeletion, onRestore: notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "import receipt", layout: importReceiptLayout,
		minProtocolVersion: everyProtocolVersion, order: inFirstPartition,
		onDeletion: keptOnDeletion, onRestore: notRestored, onExport: notExported,
		onImport:      &importRule{commit: (*bucketWriter).writeImportReceipt},
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "delivery", layout: deliveryLayout,
		minProtocolVersion: everyProtocolVersion, order: perStream,
		onDeletion: keptOnDeletion, onRestore: notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "legacy release", layout: legacyReleaseLayout,
		minProtocolVersion: everyProtocolVersion, order: replacedByMigration,
		onDeletion: keptOnDeletion, onRestore: notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "import record", layout: importRecordLayout,
		minProtocolVersion: everyProtocolVersion, order: perPartition,
		onDeletion: &deletionRule{apply: (*bucketDeletion).clearImportKeyspace},
		onRestore:  readByRestore, onExport: notExported, onImport: importedAsRows,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "import tally", layout: importTallyLayout,
		minProtocolVersion: everyProtocolVersion, order: perPartition,
		onDeletion: deletedWithImportRecord, onRestore: notRestored, onExport: notExported, onImport: importedAsRows,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "import claims", layout: importClaimsLayout,
		minProtocolVersion: everyProtocolVersion, order: perPartition,
		onDeletion: deletedWithImportRecord, onRestore: notRestored, onExport: notExported, onImport: importedAsRows,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "alias", layout: keyLayout{importKeyspace, "", anySize},
		minProtocolVersion: everyProtocolVersion, order: byShiftedKey,
		onDeletion: deletedWithImportRecord, onRestore: readByRestore, onImport: importedAsRows,
		onExport:      notExported, // Its version has the ID too.
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "configuration", layout: configurationLayout,
		minProtocolVersion: configurationProtocolVersion, order: perPartition,
		onDeletion:    &deletionRule{apply: (*bucketDeletion).deleteConfiguration},
		onRestore:     restoredByFirstStep,
		onExport:      &exportRule{describeBucket: (*bucketReader).exportConfiguration},
		onImport:      &importRule{commit: (*bucketWriter).importConfiguration},
		verifyRecords: (*bucketReader).verifyConfiguration, countRecords: countNoRecords,
	},
	{
		name: "part", layout: partLayout,
		minProtocolVersion: orderedRowsProtocolVersion, order: byShiftedKey,
		onDeletion:    keptOnDeletion, // Garbage records own them.
		onRestore:     readByRestore,
		onExport:      &exportRule{describeVersion: (*bucketReader).exportParts},
		onImport:      &importRule{cancel: (*bucketWriter).deleteImportedParts},
		verifyRecords: skipVerification,
		countRecords:  func(u *usage) int64 { return u.parts.count }, // Only those of open uploads are counted.
	},
	{
		name: "completion", layout: keyLayout{completionKeyspace, "", anySize},
		minProtocolVersion: orderedRowsProtocolVersion, order: byShiftedKey,
		onDeletion: &deletionRule{apply: (*bucketDeletion).deleteCompletions},
		onRestore:  notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "release", layout: keyLayout{releaseKeyspace, "", anySize},
		minProtocolVersion: orderedRowsProtocolVersion, order: byShiftedKey,
		onDeletion: keptOnDeletion, onRestore: notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "completion cursor", layout: completionCursorLayout,
		minProtocolVersion: orderedRowsProtocolVersion, order: perPartition,
		onDeletion: &deletionRule{apply: (*bucketDeletion).deleteCompletionCursor},
		onRestore:  notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "migration", layout: migrationLayout,
		minProtocolVersion: orderedRowsProtocolVersion, order: replacedByMigration,
		onDeletion: keptOnDeletion, onRestore: notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "overflow row", layout: overflowLayout,
		minProtocolVersion: mergeRecordProtocolVersion, order: perPartition,
		onDeletion: keptOnDeletion, onRestore: notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "class row", layout: classRowLayout,
		minProtocolVersion: classRowsProtocolVersion, order: perPartition,
		onDeletion: keptOnDeletion, // An empty bucket has none.
		onRestore:  notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		// The rules of the kind in its suffix apply to each record.
		name: "partition row", layout: keyLayout{partitionKeyspace, "", anySize},
		minProtocolVersion: orderedRowsProtocolVersion, order: perPartition,
		onDeletion: deletedByOtherKinds, onRestore: notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: skipVerification, countRecords: countNoRecords,
	},
	{
		name: "change chunk", layout: keyLayout{changeKeyspace, "", changecursor.PositionSize},
		minProtocolVersion: changeFeedProtocolVersion, order: perStream,
		onDeletion: keptOnDeletion, onRestore: notRestored, onExport: notExported, onImport: notImported,
		verifyRecords: (*bucketReader).verifyChanges, countRecords: countNoRecords,
	},
}

// deletionRule is a kind's part in DeleteBucket. Every check precedes the first apply. Each may be nil.
type deletionRule struct {
	// check may reject the deletion, and writes nothing.
	check func(*bucketDeletion) error
	apply func(*bucketDeletion) error
}

// restoreRule is a kind's part in a BucketRestore.
type restoreRule struct {
	// readsEarlierState makes ListRestoredRanges include the kind.
	readsEarlierState bool
	// hasVersions makes ScanChanges compare the records as versions.
	hasVersions bool
}

// exportRule is a kind's part in a BucketExport. Each function may be nil.
type exportRule struct {
	describeBucket  func(b *bucketReader, firstPage *cellindexv1.ExportBucketResponse) error
	describeVersion func(b *bucketReader, source *version, exported *cellindexv1.ObjectVersion) error
}

// importRule is a kind's part in a BucketImport. Each function may be nil.
type importRule struct {
	// clearsKeyspace applies before the first batch, and if the import is canceled.
	clearsKeyspace bool
	cancel         func(b *bucketWriter, canceled *importRecord) error
	// commit runs with the last batch.
	commit func(*bucketWriter, *BucketImport) error
}

// These rules are shared. The ones without a field differ only in what they state.
var (
	refusesDeletion         = &deletionRule{check: (*bucketDeletion).checkIsEmpty}
	keptOnDeletion          = &deletionRule{}
	deletedWithImportRecord = &deletionRule{}
	deletedByOtherKinds     = &deletionRule{}

	restoredByVersion = &restoreRule{readsEarlierState: true, hasVersions: true}
	// restoredByFirstStep records are those that BucketRestore.restoreBucket writes.
	restoredByFirstStep = &restoreRule{readsEarlierState: true}
	// readByRestore records are needed to restore the versions, or to resume a restore.
	readByRestore = &restoreRule{readsEarlierState: true}
	notRestored   = &restoreRule{}

	// exportedAsLines records are those that a versionCursor merges.
	exportedAsLines = &exportRule{}
	notExported     = &exportRule{}
	// exportedWithParts records are read by the rule of the ordered parts.
	exportedWithParts = &exportRule{}

	// importedAsRows records are written by each batch, and are invisible until the last.
	importedAsRows = &importRule{clearsKeyspace: true}
	notImported    = &importRule{}
)

func skipVerification(*bucketReader, *usage) error { return nil }

func countNoRecords(*usage) int64 { return 0 }

// listKeyspaces returns those of the selected kinds in ascending order.
func listKeyspaces(isSelected func(*recordKind) bool) (spaces []keyspace) {
	for _, kind := range recordKinds {
		if isSelected(kind) {
			spaces = append(spaces, kind.layout.keyspace)
		}
	}
	return slices.Compact(spaces)
}

// Keyspaces returns the first byte of every storage key of the index. A routing
// key follows it, so the data of a span is one range in each keyspace.
func Keyspaces() []byte { return listKeyspaces(func(*recordKind) bool { return true }) }

// SpanRanges returns the sorted ranges of storage keys that hold the data of span.
func SpanRanges(span routing.Span) []kv.Range {
	var ranges []kv.Range
	for _, space := range Keyspaces() {
		if bounds := encodeSpanRange(space, span); !bounds.IsEmpty() {
			ranges = append(ranges, bounds)
		}
	}
	return ranges
}

// findRecordKind returns nil if storageKey is not that of a record.
func findRecordKind(storageKey []byte) *recordKind {
	for _, kind := range recordKinds {
		if kind.layout.matchesKey(storageKey) {
			return kind
		}
	}
	return nil
}

// decodeObjectKey returns nil unless the order of k has an object key. The result can alias storageKey.
func (k *recordKind) decodeObjectKey(storageKey []byte) ([]byte, error) {
	switch suffix := storageKey[keyPrefixSize:]; k.order {
	case byObjectKey:
		return suffix, nil
	case byShiftedKey:
		shifted, _, isTerminated := bytes.Cut(suffix, []byte{0})
		if !isTerminated {
			return nil, newCorruptionError("shifted key", storageKey)
		}
		return appendUnshifted(nil, shifted), nil
	default:
		return nil, nil
	}
}
