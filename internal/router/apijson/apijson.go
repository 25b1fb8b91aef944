// Package apijson encodes and decodes messages of the index API as protobuf JSON.
//
// It writes the frequent and the large responses field by field, because
// protojson's reflection costs several times the rest of a listing; see
// journal/interfaces.md. A test compares every field with protojson's output.
package apijson

import (
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Append appends the JSON of ExposeZeroEnums(message) to buffer.
func Append(buffer []byte, message proto.Message) ([]byte, error) {
	w := writer(append(buffer, '{'))
	if !w.writeFields(message) {
		return protojson.MarshalOptions{}.MarshalAppend(buffer, ExposeZeroEnums(message))
	}
	return append(w, '}'), nil
}

// writeFields returns false if it has no code for message.
func (w *writer) writeFields(message proto.Message) bool {
	switch message := message.(type) {
	case *cellindexv1.GetObjectResponse:
		writeMessage(w, "object", message.Object, w.writeObject)
		writeMessages(w, "parts", message.Parts, w.writePart)
		w.writeUint64("configurationRevision", message.ConfigurationRevision)
	case *cellindexv1.PutObjectResponse:
		w.writeString("versionId", message.VersionId)
		w.writeInt64("lastModifiedMs", message.LastModifiedMs)
		w.writeInt64("writeId", message.WriteId)
		w.writeUint64("configurationRevision", message.ConfigurationRevision)
	case *cellindexv1.DeleteObjectResponse:
		w.writeString("versionId", message.VersionId)
		w.writeBool("deleteMarker", message.DeleteMarker)
		w.writeInt64("writeId", message.WriteId)
		w.writeUint64("configurationRevision", message.ConfigurationRevision)
	case *cellindexv1.ObjectSummary:
		w.writeSummary(message)
	case *cellindexv1.ListObjectsResponse:
		w.writeObjectPage(message)
	case *cellindexv1.ListObjectVersionsResponse:
		w.writeVersionPage(message)
	case *cellindexv1.ListMultipartUploadsResponse:
		w.writeUploadPage(message)
	case *cellindexv1.ListPartsResponse:
		w.writePartPage(message)
	case *cellindexv1.ListBucketsResponse:
		w.writeBucketPage(message)
	case *cellindexv1.FetchGarbageResponse:
		writeMessages(w, "records", message.Records, w.writeGarbageRecord)
		w.writeBytes("nextCursor", message.NextCursor)
	default:
		return false
	}
	return true
}

func (w *writer) writeObject(object *cellindexv1.Object) {
	w.writeString("key", object.Key)
	w.writeString("versionId", object.VersionId)
	w.writeInt64("size", object.Size)
	w.writeString("etag", object.Etag)
	w.writeBytes("location", object.Location)
	w.writeInt64("lastModifiedMs", object.LastModifiedMs)
	w.writeString("contentType", object.ContentType)
	writeMessage(w, "systemMetadata", object.SystemMetadata, w.writeSystemMetadata)
	w.writeMap("userMetadata", object.UserMetadata)
	writeMessages(w, "tags", object.Tags, w.writeTag)
	w.writeInt32("partCount", object.PartCount)
	w.writeInt64("writeId", object.WriteId)
	writeMessage(w, "retention", object.Retention, w.writeRetention)
	w.writeBool("legalHold", object.LegalHold)
	w.writeBytes("frontEndAttributes", object.FrontEndAttributes)
}

func (w *writer) writeDetails(details *cellindexv1.ObjectDetails) {
	w.writeBytes("location", details.Location)
	w.writeInt32("partCount", details.PartCount)
	writeMessages(w, "tags", details.Tags, w.writeTag)
	writeMessage(w, "extendedAttributes", details.ExtendedAttributes, w.writeExtendedAttributes)
}

func (w *writer) writeExtendedAttributes(extended *cellindexv1.ExtendedAttributes) {
	writeMessage(w, "retention", extended.Retention, w.writeRetention)
	w.writeBool("legalHold", extended.LegalHold)
	w.writeBytes("frontEndAttributes", extended.FrontEndAttributes)
}

func (w *writer) writeRetention(retention *cellindexv1.ObjectRetention) {
	w.writeEnum("mode", int32(retention.Mode), cellindexv1.ObjectRetention_Mode_name)
	w.writeInt64("retainUntilMs", retention.RetainUntilMs)
}

func (w *writer) writeSystemMetadata(metadata *cellindexv1.SystemMetadata) {
	w.writeString("cacheControl", metadata.CacheControl)
	w.writeString("contentDisposition", metadata.ContentDisposition)
	w.writeString("contentEncoding", metadata.ContentEncoding)
	w.writeString("contentLanguage", metadata.ContentLanguage)
	w.writeString("expires", metadata.Expires)
	w.writeString("checksum", metadata.Checksum)
	w.writeString("storageClass", metadata.StorageClass)
	w.writeString("owner", metadata.Owner)
}

func (w *writer) writeTag(tag *cellindexv1.Tag) {
	w.writeString("key", tag.Key)
	w.writeString("value", tag.Value)
}

func (w *writer) writeObjectPage(page *cellindexv1.ListObjectsResponse) {
	writeMessages(w, "objects", page.Objects, w.writeSummary)
	writeArray(w, "commonPrefixes", page.CommonPrefixes, w.writeQuoted)
	w.writeBool("isTruncated", page.IsTruncated)
	w.writeString("nextContinuationToken", page.NextContinuationToken)
	w.writeString("nextMarker", page.NextMarker)
	w.writeString("nextPartitionKey", page.NextPartitionKey)
	w.writeUint64("configurationRevision", page.ConfigurationRevision)
}

func (w *writer) writeVersionPage(page *cellindexv1.ListObjectVersionsResponse) {
	writeMessages(w, "versions", page.Versions, w.writeSummary)
	writeArray(w, "commonPrefixes", page.CommonPrefixes, w.writeQuoted)
	w.writeBool("isTruncated", page.IsTruncated)
	w.writeString("nextKeyMarker", page.NextKeyMarker)
	w.writeString("nextVersionIdMarker", page.NextVersionIdMarker)
	w.writeString("nextPartitionKey", page.NextPartitionKey)
	w.writeUint64("configurationRevision", page.ConfigurationRevision)
}

func (w *writer) writeSummary(summary *cellindexv1.ObjectSummary) {
	w.writeString("key", summary.Key)
	w.writeString("versionId", summary.VersionId)
	w.writeInt64("size", summary.Size)
	w.writeString("etag", summary.Etag)
	w.writeInt64("lastModifiedMs", summary.LastModifiedMs)
	w.writeString("storageClass", summary.StorageClass)
	w.writeString("owner", summary.Owner)
	w.writeBool("isLatest", summary.IsLatest)
	w.writeBool("deleteMarker", summary.DeleteMarker)
	w.writeInt64("writeId", summary.WriteId)
	writeMessage(w, "details", summary.Details, w.writeDetails)
}

func (w *writer) writeUploadPage(page *cellindexv1.ListMultipartUploadsResponse) {
	writeMessages(w, "uploads", page.Uploads, w.writeUpload)
	writeArray(w, "commonPrefixes", page.CommonPrefixes, w.writeQuoted)
	w.writeBool("isTruncated", page.IsTruncated)
	w.writeString("nextKeyMarker", page.NextKeyMarker)
	w.writeString("nextUploadIdMarker", page.NextUploadIdMarker)
	w.writeString("nextPartitionKey", page.NextPartitionKey)
	w.writeUint64("configurationRevision", page.ConfigurationRevision)
}

func (w *writer) writeUpload(upload *cellindexv1.MultipartUpload) {
	w.writeString("key", upload.Key)
	w.writeString("uploadId", upload.UploadId)
	w.writeInt64("initiatedMs", upload.InitiatedMs)
	w.writeString("storageClass", upload.StorageClass)
	w.writeString("owner", upload.Owner)
}

func (w *writer) writePartPage(page *cellindexv1.ListPartsResponse) {
	writeMessages(w, "parts", page.Parts, w.writePart)
	w.writeBool("isTruncated", page.IsTruncated)
	w.writeInt32("nextPartNumberMarker", page.NextPartNumberMarker)
	w.writeUint64("configurationRevision", page.ConfigurationRevision)
}

func (w *writer) writePart(part *cellindexv1.Part) {
	w.writeInt32("partNumber", part.PartNumber)
	w.writeInt64("size", part.Size)
	w.writeString("etag", part.Etag)
	w.writeBytes("location", part.Location)
	w.writeString("checksum", part.Checksum)
	w.writeInt64("lastModifiedMs", part.LastModifiedMs)
	w.writeInt64("offset", part.Offset)
}

func (w *writer) writeBucketPage(page *cellindexv1.ListBucketsResponse) {
	writeMessages(w, "buckets", page.Buckets, w.writeBucket)
	w.writeString("nextContinuationToken", page.NextContinuationToken)
	w.writeBool("partial", page.Partial)
	writeMessage(w, "span", page.Span, w.writeSpan)
}

func (w *writer) writeBucket(bucket *cellindexv1.Bucket) {
	w.writeString("name", bucket.Name)
	w.writeString("bucketId", bucket.BucketId)
	w.writeEnum("versioning", int32(bucket.Versioning), cellindexv1.Bucket_Versioning_name)
	w.writeInt64("creationTimeMs", bucket.CreationTimeMs)
}

func (w *writer) writeSpan(span *cellindexv1.Span) {
	w.writeBytes("first", span.First)
	w.writeBytes("last", span.Last)
	w.writeString("startKey", span.StartKey)
	w.writeString("endKey", span.EndKey)
}

func (w *writer) writeGarbageRecord(record *cellindexv1.GarbageRecord) {
	w.writeBytes("recordId", record.RecordId)
	w.writeString("bucketId", record.BucketId)
	w.writeBytes("location", record.Location)
	w.writeInt64("size", record.Size)
	w.writeInt64("creationTimeMs", record.CreationTimeMs)
	w.writeString("key", record.Key)
	w.writeString("account", record.Account)
	w.writeString("bucket", record.Bucket)
}
