package apijson

import (
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// AppendVersion appends one line of a bucket file, without its line break. Equal versions give equal bytes.
func AppendVersion(buffer []byte, version *cellindexv1.ObjectVersion) ([]byte, error) {
	w := writer(append(buffer, '{'))
	w.writeString("key", version.Key)
	w.writeString("versionId", version.VersionId)
	w.writeInt64("size", version.Size)
	w.writeString("etag", version.Etag)
	w.writeBytes("location", version.Location)
	w.writeInt64("lastModifiedMs", version.LastModifiedMs)
	w.writeString("contentType", version.ContentType)
	writeMessage(&w, "systemMetadata", version.SystemMetadata, w.writeSystemMetadata)
	w.writeMap("userMetadata", version.UserMetadata)
	writeMessages(&w, "tags", version.Tags, w.writeTag)
	writeMessages(&w, "parts", version.Parts, w.writePart)
	w.writeBool("deleteMarker", version.DeleteMarker)
	w.writeInt64("writeId", version.WriteId)
	writeMessage(&w, "extendedAttributes", version.ExtendedAttributes, w.writeExtendedAttributes)
	if version.IsLatest != nil {
		w.writeName("isLatest")
		w = strconv.AppendBool(w, *version.IsLatest)
	}
	if version.NewerVersionCount != 0 {
		w.writeName("newerVersionCount")
		w = strconv.AppendUint(w, uint64(version.NewerVersionCount), 10)
	}
	if version.BucketVersioning != cellindexv1.Bucket_UNVERSIONED {
		w.writeEnum("bucketVersioning", int32(version.BucketVersioning), cellindexv1.Bucket_Versioning_name)
	}
	if version.BucketConfiguration != nil {
		encoded, err := protojson.Marshal(version.BucketConfiguration)
		if err != nil {
			return nil, err
		}
		w.writeName("bucketConfiguration")
		w.writeWithoutSpaces(encoded) // protojson varies them between builds.
	}
	if version.BucketVersionCount != nil {
		w.writeName("bucketVersionCount")
		w.writeQuoted(strconv.FormatInt(*version.BucketVersionCount, 10))
	}
	w.writeInt64("lineNumber", version.LineNumber)
	return append(w, '}'), nil
}

func (w *writer) writeWithoutSpaces(text []byte) {
	for len(text) > 0 {
		token := text[:1]
		if token[0] == '"' {
			token, _ = cutString(text)
		}
		if text = text[len(token):]; token[0] != ' ' {
			*w = append(*w, token...)
		}
	}
}
