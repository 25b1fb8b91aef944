package index

import (
	"cmp"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Validate checks everything that does not depend on stored state. Its error is
// a *cellindexv1.Error that names the field, its value and the limit.
func Validate(request *cellindexv1.Request) error {
	if request.GetBody() == nil {
		return newInvalidArgument("request has no body, or a method that this version does not know")
	}
	if request.IsMutation() {
		if err := checkMutationFields(request); err != nil {
			return err
		}
	}
	if _, spanScoped := request.StartKey(); !spanScoped {
		if err := cmp.Or(checkAccount(request.Account()), checkBucketName(request.Bucket())); err != nil {
			return err
		}
	}
	return findMethod(request).validate(request)
}

func checkMutationFields(request *cellindexv1.Request) error {
	if id := request.BucketID(); id != "" && request.GetCreateBucket() == nil { // checkCreateBucket refuses any ID.
		if _, err := parseBucketID(id); err != nil {
			return err
		}
	}
	return cmp.Or(
		checkNoUnknownFields(request.UnknownFields()),
		checkSize("request_id", len(request.RequestID()), 0, maxIdentifierSize),
		checkNotNegative("commit_deadline", request.CommitDeadline()))
}

// checkNoUnknownFields rejects a mutation from a newer client instead of
// ignoring a field that could be a precondition.
func checkNoUnknownFields(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	number, _, _ := protowire.ConsumeTag(encoded)
	return cellindexv1.Errorf(
		cellindexv1.Error_NOT_IMPLEMENTED,
		"field %d is set, but this version does not support it",
		number,
	)
}

// checkNestedFields is checkNoUnknownFields for the message in field, which may be nil.
func checkNestedFields(field string, message proto.Message) error {
	return qualifyMessageField(field, checkNoUnknownFields(message.ProtoReflect().GetUnknown()))
}

// qualifyMessageField prefixes field to the text of err, which may be nil.
func qualifyMessageField(field string, err error) error {
	if err == nil {
		return nil
	}
	rejection := cellindexv1.AsError(err)
	rejection.Message = field + "." + rejection.Message
	return rejection
}

// checkNamesOnly validates a request that has no further fields with limits.
func checkNamesOnly[M cellindexv1.RequestBody](M) error { return nil }

func checkCreateBucket(request *cellindexv1.CreateBucketRequest) error {
	if id := request.BucketId; id != "" {
		return newInvalidArgument("bucket_id is %s, expected none because CreateBucket assigns it", quoteValue(id))
	}
	return nil
}

func checkFetchGarbage(request *cellindexv1.FetchGarbageRequest) error {
	_, _, err := parseGarbagePosition(request)
	return cmp.Or(err, checkNotNegative("max_records", int64(request.MaxRecords)))
}

func checkAcknowledgeGarbage(request *cellindexv1.AcknowledgeGarbageRequest) error {
	_, err := parseRecordIDs(request.RecordIds)
	return cmp.Or(checkEntryCount("record_ids", len(request.RecordIds), maxPageSize), err)
}

func checkPutObject(m *cellindexv1.PutObjectRequest) error {
	return cmp.Or(
		checkKey(m.Key),
		checkContent(m.Size, m.Etag),
		checkSize("location", len(m.Location), 0, maxLocationSize),
		checkWriteConditions(m.IfMatch, m.IfNoneMatch),
		checkAttributes(getPutAttributes(m)),
		checkTagCondition(m.IfMatchTags),
		checkComparedVersion(m),
	)
}

func checkDeleteObject(m *cellindexv1.DeleteObjectRequest) error {
	return cmp.Or(
		checkVersionAddress(m.Key, m.VersionId),
		checkCondition("if_match", m.IfMatch),
		checkTagCondition(m.IfMatchTags),
		validateExpiryConditions(m))
}

func checkPutObjectTagging(m *cellindexv1.PutObjectTaggingRequest) error {
	return cmp.Or(checkVersionAddress(m.Key, m.VersionId), checkTags(m.Tags))
}

func checkGetObjectTagging(m *cellindexv1.GetObjectTaggingRequest) error {
	return checkVersionAddress(m.Key, m.VersionId)
}

func checkCreateMultipartUpload(m *cellindexv1.CreateMultipartUploadRequest) error {
	return cmp.Or(checkKey(m.Key), checkAttributes(getUploadAttributes(m)))
}

func checkUploadPart(m *cellindexv1.UploadPartRequest) error {
	return cmp.Or(
		checkUploadAddress(m.Key, m.UploadId),
		checkRange("part_number", int64(m.PartNumber), 1, maxPartNumber),
		checkContent(m.Size, m.Etag),
		checkSize("location", len(m.Location), 1, maxLocationSize),
		checkText("checksum", m.Checksum, maxChecksumSize),
	)
}

func checkCompleteMultipartUpload(m *cellindexv1.CompleteMultipartUploadRequest) error {
	return cmp.Or(checkUploadAddress(m.Key, m.UploadId), checkCompletedParts(m.Parts),
		checkWriteConditions(m.IfMatch, m.IfNoneMatch), checkText("checksum", m.Checksum, maxChecksumSize))
}

func checkAbortMultipartUpload(m *cellindexv1.AbortMultipartUploadRequest) error {
	return cmp.Or(checkUploadAddress(m.Key, m.UploadId), checkNotNegative("not_before_ms", m.NotBeforeMs))
}

func checkListParts(m *cellindexv1.ListPartsRequest) error {
	return cmp.Or(
		checkUploadAddress(m.Key, m.UploadId),
		checkNotNegative("part_number_marker", int64(m.PartNumberMarker)),
		checkNotNegative("max_parts", int64(m.GetMaxParts())),
	)
}

func checkResolveLocation(m *cellindexv1.ResolveLocationRequest) error {
	_, err := parseBucketID(m.BucketId)
	return cmp.Or(err, checkKey(m.Key), checkSize("location", len(m.Location), 1, maxLocationSize),
		checkRange("write_deadline", m.WriteDeadline, 1, math.MaxInt64))
}

func checkGetObject(request *cellindexv1.GetObjectRequest) error {
	if request.PartNumber != 0 && request.Range != nil {
		return newInvalidArgument(
			"part_number is %d and range is set, expected at most one of them",
			request.PartNumber,
		)
	}
	return cmp.Or(
		checkVersionAddress(request.Key, request.VersionId),
		checkCondition("if_match", request.IfMatch),
		checkCondition("if_none_match", request.IfNoneMatch),
		checkRange("part_number", int64(request.PartNumber), 0, maxPartNumber),
		checkNotNegative("range.offset", request.Range.GetOffset()),
		checkNotNegative("range.length", request.Range.GetLength()))
}

func checkUpdateObjectLocation(request *cellindexv1.UpdateObjectLocationRequest) error {
	return cmp.Or(
		checkVersionAddress(request.Key, request.VersionId),
		checkSize("expected_location", len(request.ExpectedLocation), 1, maxLocationSize),
		checkSize("location", len(request.Location), 1, maxLocationSize),
		checkText("storage_class", request.StorageClass, maxMetadataSize),
		checkRange("part_number", int64(request.PartNumber), 0, maxPartNumber))
}

// checkDeleteObjects leaves the syntax of version IDs to the evaluation, which
// reports it in the entry's own result.
func checkDeleteObjects(request *cellindexv1.DeleteObjectsRequest) error {
	if err := checkEntryCount("objects", len(request.Objects), maxPageSize); err != nil {
		return err
	}
	for i, object := range request.Objects {
		err := cmp.Or(
			checkKey(object.GetKey()),
			checkNoUnknownFields(object.ProtoReflect().GetUnknown()),
			checkText("version_id", object.GetVersionId(), maxIdentifierSize),
			checkCondition("if_match", object.GetIfMatch()),
			checkTagCondition(object.GetIfMatchTags()),
			validateExpiryConditions(object),
		)
		if err != nil {
			return qualifyField("objects", i, err)
		}
	}
	return checkNewerWriteIDCount(countNewerWriteIDs(request))
}

func checkCompletedParts(parts []*cellindexv1.CompletedPart) error {
	if err := checkEntryCount("parts", len(parts), maxPartNumber); err != nil {
		return err
	}
	for i, part := range parts {
		err := cmp.Or(
			checkRange("part_number", int64(part.GetPartNumber()), 1, maxPartNumber),
			checkCondition("etag", part.GetEtag()),
			checkNoUnknownFields(part.ProtoReflect().GetUnknown()),
		)
		if err != nil {
			return qualifyField("parts", i, err)
		}
		if i > 0 && part.PartNumber <= parts[i-1].PartNumber {
			return cellindexv1.Errorf(
				cellindexv1.Error_INVALID_PART_ORDER,
				"parts[%d].part_number is %d, expected a number above the preceding %d",
				i,
				part.PartNumber,
				parts[i-1].PartNumber,
			)
		}
	}
	return nil
}

// qualifyField prefixes the field name that starts err's message with its list entry.
func qualifyField(list string, entryIndex int, err error) error {
	rejection := cellindexv1.AsError(err)
	rejection.Message = fmt.Sprintf("%s[%d].%s", list, entryIndex, rejection.Message)
	return rejection
}

func checkListing(prefix, delimiter string) error {
	return cmp.Or(checkText("prefix", prefix, maxKeySize), checkText("delimiter", delimiter, maxKeySize))
}

func checkListObjects(request *cellindexv1.ListObjectsRequest) error {
	if request.ContinuationToken != "" {
		if _, err := decodeContinuationToken(request.ContinuationToken); err != nil {
			return err
		}
	}
	return cmp.Or(
		checkListing(request.Prefix, request.Delimiter),
		checkText("start_after", request.StartAfter, maxKeySize),
		checkNotNegative("max_keys", int64(request.GetMaxKeys())),
	)
}

func checkListObjectVersions(request *cellindexv1.ListObjectVersionsRequest) error {
	if marker := request.VersionIdMarker; marker != "" {
		if request.KeyMarker == "" {
			return newInvalidArgument(
				"version_id_marker is %s, expected none because key_marker is empty",
				quoteValue(marker),
			)
		}
		if err := checkText("version_id_marker", marker, maxIdentifierSize); err != nil {
			return err
		}
	}
	return cmp.Or(
		checkListing(request.Prefix, request.Delimiter),
		checkText("key_marker", request.KeyMarker, maxKeySize),
		checkNotNegative("max_keys", int64(request.GetMaxKeys())),
	)
}

func checkListMultipartUploads(request *cellindexv1.ListMultipartUploadsRequest) error {
	if marker := request.UploadIdMarker; marker != "" && request.KeyMarker != "" {
		if _, valid := parseSequence(marker); !valid {
			return newInvalidArgument(
				"upload_id_marker is %s, expected an ID returned by the index",
				quoteValue(marker),
			)
		}
	}
	return cmp.Or(
		checkListing(request.Prefix, request.Delimiter),
		checkText("key_marker", request.KeyMarker, maxKeySize),
		checkNotNegative("max_uploads", int64(request.GetMaxUploads())),
	)
}

func checkListBuckets(request *cellindexv1.ListBucketsRequest) error {
	if token := request.ContinuationToken; token != "" && checkBucketName(token) != nil {
		return newInvalidArgument(
			"continuation_token is %s, expected the next_continuation_token of a previous page",
			quoteValue(token),
		)
	}
	_, err := parseOptionalSpan(request.Span)
	return cmp.Or(
		checkAccount(request.Account),
		checkText("prefix", request.Prefix, maxKeySize),
		checkText("last_name", request.LastName, maxBucketNameSize),
		checkNotNegative("max_buckets", int64(request.MaxBuckets)),
		err,
	)
}

func parseOptionalSpan(message *cellindexv1.Span) (routing.Span, error) {
	if message == nil {
		return routing.FullSpan, nil
	}
	span, err := routing.ParseSpan(message)
	if err != nil {
		return routing.Span{}, newInvalidArgument("%v", err)
	}
	return span, nil
}
