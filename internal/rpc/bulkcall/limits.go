// Package bulkcall is the caller of the BulkService, and has the limits and timeouts that nodes and routers share.
package bulkcall

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	// TargetMessageSize keeps the decoding of a message, which cannot yield to calls, under a millisecond.
	TargetMessageSize = 64 << 10
	// MaxBatchSize bounds the memory of a batch, and MaxBatchBucketCount the time for which
	// its log entry delays other writes.
	MaxBatchSize        = 64 << 20
	MaxBatchBucketCount = 1000

	// These size the SlotPool of the exports of a node.
	MaxNodeExportCount      = 8
	MaxExtraNodeExportCount = 2

	// importIdleTimeout frees the slot of a caller that has stopped. An export gets more
	// time, because its output may be a pipe to a slower program.
	importIdleTimeout = 30 * time.Second
	exportIdleTimeout = 10 * time.Minute
)

// These are the numbers of ImportSegment.versions and ExportBucketResponse.versions.
const (
	SegmentVersionsField protowire.Number = 6
	PageVersionsField    protowire.Number = 1
)

// AppendVersion encodes version as an element of field. The result takes a third of the message's memory. As the
// unknown fields of a message it is marshaled verbatim, so the receiver decodes it as that field.
func AppendVersion(encoded []byte, field protowire.Number, version *cellindexv1.ObjectVersion) []byte {
	size := version.SizeVT()
	encoded = protowire.AppendVarint(protowire.AppendTag(encoded, field, protowire.BytesType), uint64(size))
	encoded = append(encoded, make([]byte, size)...)
	_, _ = version.MarshalToSizedBufferVT(encoded) // It fills the end of its buffer, and fails for no such message.
	return encoded
}

// CountRows returns the number of rows that an import writes for version.
func CountRows(version *cellindexv1.ObjectVersion) int { return 1 + len(version.GetParts()) }
