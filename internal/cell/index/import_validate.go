package index

import (
	"cmp"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// maxObjectSize is what a multipart upload can reach.
const maxObjectSize = maxUploadSize * maxPartNumber

const (
	minLastModifiedMs = cellindexv1.MinLastModifiedMs
	maxLastModifiedMs = cellindexv1.MaxLastModifiedMs
)

// The limit of an imported write ID grows by writeIDLimitRate per microsecond. That is faster than the IDs
// of the later writes, whose export a fixed limit would refuse. It stays below 60% of the range of int64.
const (
	minWriteIDLimit  = 1 << 60
	writeIDLimitRate = 1 << 10
)

// maxLineNumber is the largest integer of a JSON number.
const maxLineNumber = 1 << 53

// ValidateBucketName checks the names that address a bucket.
func ValidateBucketName(account, bucket string) error {
	return cmp.Or(checkAccount(account), checkBucketName(bucket))
}

// ValidateSegment checks every field of segment except its versions.
func ValidateSegment(segment *cellindexv1.ImportSegment) error {
	return cmp.Or(
		ValidateBucketName(segment.Account, segment.Bucket),
		checkImportFields(segment, segment.Versioning),
		checkNestedFields("options", segment.Options),
		checkText("partition_key", segment.GetPartitionKey(), maxKeySize),
		ValidateConfiguration(segment.Configuration, segment.Versioning),
		checkNotNegative("offset", segment.Offset))
}

// ValidateVersion checks everything about an imported version that depends on no other.
func ValidateVersion(imported *cellindexv1.ObjectVersion) error {
	return validateVersion(imported, checkImportedTime)
}

func validateVersion(imported *cellindexv1.ObjectVersion, checkTime func(lastModifiedMs int64) error) error {
	err := cmp.Or(
		checkKey(imported.Key),
		checkText("version_id", imported.VersionId, maxIdentifierSize),
		checkTime(imported.LastModifiedMs),
		checkRange("line_number", imported.LineNumber, 0, maxLineNumber),
		checkNotNegative("write_id", imported.WriteId),
		checkNestedFields("extended_attributes", imported.ExtendedAttributes),
		checkNoUnknownFields(imported.ProtoReflect().GetUnknown()))
	if imported.DeleteMarker {
		return cmp.Or(err, checkMarkerHasNoContent(imported))
	}
	counted := getAttributes(imported)
	if len(imported.Parts) > 0 {
		counted.system = omitCompletionChecksum(counted.system)
	}
	return cmp.Or(
		err,
		checkRange("size", imported.Size, 0, maxObjectSize),
		checkText("etag", imported.Etag, maxETagSize),
		checkSize("location", len(imported.Location), 0, maxLocationSize),
		checkAttributes(counted),
		checkImportedParts(imported, checkTime))
}

func checkImportedTime(lastModifiedMs int64) error {
	if !cellindexv1.IsPlausibleTime(lastModifiedMs) {
		return newInvalidArgument(
			"last_modified_ms is %d, expected Unix time in milliseconds, from %d (the year 1973) to %d (2100)",
			lastModifiedMs, minLastModifiedMs, maxLastModifiedMs)
	}
	return nil
}

// checkClockTime accepts each time that a wall clock can have, whose nanoseconds fit in an int64.
func checkClockTime(lastModifiedMs int64) error {
	return checkRange("last_modified_ms", lastModifiedMs, 0, math.MaxInt64/int64(time.Millisecond))
}

func checkWriteIDLimit(writeID, wallTimeMs int64) error {
	limit := minWriteIDLimit + min(max(wallTimeMs, 0), maxLastModifiedMs)*microsecondsPerMillisecond*writeIDLimitRate
	if writeID > limit {
		return newInvalidArgument("write_id is %d, expected at most %d, so that later writes have room above it. "+
			"Remove write_id from all versions to get new ones", writeID, limit)
	}
	return nil
}

// hasImpliedWriteID reports whether imported keeps its write ID without a sequence. If such a version
// was superseded in format version 1, its write ID can exceed those of the newer versions.
func hasImpliedWriteID(imported *cellindexv1.ObjectVersion) bool {
	return imported.LastModifiedMs != 0 && !NeedsVersioning(imported) &&
		sequence(imported.WriteId) == (&version{lastModifiedMs: imported.LastModifiedMs}).writeID()
}

func newWriteOrderError(older *cellindexv1.ObjectVersion, newerWriteID int64) error {
	return newInvalidArgument("write_id is %d, expected a positive one below %d, that of the newer version of key %s",
		older.WriteId, newerWriteID, quoteValue(older.Key))
}

func checkMarkerHasNoContent(marker *cellindexv1.ObjectVersion) error {
	if marker.Size != 0 || marker.Etag != "" || marker.ContentType != "" || marker.SystemMetadata != nil ||
		hasLock(marker.ExtendedAttributes) || len(marker.ExtendedAttributes.GetFrontEndAttributes()) > 0 ||
		len(marker.Location)+len(marker.UserMetadata)+len(marker.Tags)+len(marker.Parts) > 0 {
		return newInvalidArgument(
			"delete_marker is set together with a size, ETag, location, metadata, attribute, tag, lock or part")
	}
	return nil
}

func checkImportedParts(imported *cellindexv1.ObjectVersion, checkTime func(lastModifiedMs int64) error) error {
	if len(imported.Parts) == 0 {
		return nil
	}
	if len(imported.Location) > 0 {
		return newInvalidArgument("location and parts are both set, expected at most one of them")
	}
	var previousNumber, totalSize int64
	for i, part := range imported.Parts {
		err := cmp.Or(
			checkRange("part_number", int64(part.GetPartNumber()), previousNumber+1, maxPartNumber),
			checkContent(part.GetSize(), part.GetEtag()),
			checkSize("location", len(part.GetLocation()), 1, maxLocationSize),
			checkText("checksum", part.GetChecksum(), maxChecksumSize),
			checkNoUnknownFields(part.ProtoReflect().GetUnknown()),
			checkTime(part.GetLastModifiedMs()))
		if err != nil {
			return qualifyField("parts", i, err)
		}
		previousNumber, totalSize = int64(part.PartNumber), totalSize+part.Size
	}
	if imported.Size != totalSize {
		return newInvalidArgument("size is %d, expected the total of its parts, %d", imported.Size, totalSize)
	}
	return nil
}

// GetVersionID returns the ID that an imported version has in the index.
func GetVersionID(imported *cellindexv1.ObjectVersion) string {
	return cmp.Or(imported.VersionId, nullVersionID)
}

// NeedsVersioning reports whether an unversioned bucket cannot hold an imported version.
func NeedsVersioning(imported *cellindexv1.ObjectVersion) bool {
	return imported.DeleteMarker || GetVersionID(imported) != nullVersionID
}

func getAttributes(imported *cellindexv1.ObjectVersion) attributes {
	return attributes{
		imported.ContentType, imported.SystemMetadata, imported.UserMetadata, imported.Tags,
		imported.ExtendedAttributes,
	}
}

func newDuplicateVersionError(imported *cellindexv1.ObjectVersion) error {
	return newInvalidArgument("version_id %s repeats an earlier one of key %s",
		quoteValue(GetVersionID(imported)), quoteValue(imported.Key))
}

// ImportStep is a request that begins or finishes the import of a split bucket.
type ImportStep interface {
	proto.Message
	GetImportId() string
	GetRequestId() string
}

// ValidateImportStep checks the fields of step that do not depend on the stored import, and its versioning.
func ValidateImportStep(step ImportStep, versioning cellindexv1.Bucket_Versioning) error {
	return cmp.Or(
		checkImportFields(step, versioning), checkSize("request_id", len(step.GetRequestId()), 1, maxIdentifierSize))
}

func checkImportFields(step ImportStep, versioning cellindexv1.Bucket_Versioning) error {
	return cmp.Or(
		checkSize("import_id", len(step.GetImportId()), 1, maxIdentifierSize),
		checkText("import_id", step.GetImportId(), maxIdentifierSize),
		checkSize("request_id", len(step.GetRequestId()), 0, maxIdentifierSize),
		checkRange("versioning", int64(versioning), 0, int64(cellindexv1.Bucket_SUSPENDED)),
		checkNoUnknownFields(step.ProtoReflect().GetUnknown()))
}
