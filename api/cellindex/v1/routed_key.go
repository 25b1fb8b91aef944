package cellindexv1

import (
	"cmp"
	"encoding/base64"
	"hash/crc32"

	"google.golang.org/protobuf/encoding/protowire"
)

// garbagePositionSize is the length of a garbage record ID or cursor without its object keys.
const garbagePositionSize = routingKeySize + 8 + 1 + 2

// RoutedKey returns the object key that selects the partition of a split bucket. It is empty, which
// selects the first partition, for a request on the whole bucket. r need not be valid.
func (r *Request) RoutedKey() string {
	switch m := r.Message().(type) {
	case interface{ GetKey() string }:
		return m.GetKey()
	case interface{ getRoutedKey() string }:
		return m.getRoutedKey()
	default:
		return ""
	}
}

// Contains is true for every key if r is nil.
func (r *KeyRange) Contains(key string) bool {
	return r == nil || (r.Start <= key && (r.End == "" || key < r.End))
}

func (m *ListObjectsRequest) getRoutedKey() string {
	marker := m.GetStartAfter()
	if token := m.GetContinuationToken(); token != "" {
		decoded, _ := base64.RawURLEncoding.DecodeString(token)
		marker = string(decoded[:max(len(decoded)-crc32.Size, 0)])
	}
	return cmp.Or(m.GetPartitionKey(), max(m.GetPrefix(), marker))
}

func (m *ListObjectVersionsRequest) getRoutedKey() string {
	return cmp.Or(m.GetPartitionKey(), max(m.GetPrefix(), m.GetKeyMarker()))
}

func (m *ListMultipartUploadsRequest) getRoutedKey() string {
	return cmp.Or(m.GetPartitionKey(), max(m.GetPrefix(), m.GetKeyMarker()))
}

func (m *PutVersionRequest) getRoutedKey() string { return m.GetVersion().GetKey() }

func (m *GetBucketUsageRequest) getRoutedKey() string { return m.GetPartitionKey() }

func (m *DeleteObjectsRequest) getRoutedKey() string {
	if m.GetPartitionKey() != "" || len(m.GetObjects()) == 0 {
		return m.GetPartitionKey()
	}
	return m.Objects[0].GetKey()
}

func (m *FetchGarbageRequest) getRoutedKey() string {
	cursor := m.GetCursor()
	if len(cursor) == 0 {
		return m.GetSpan().GetStartKey()
	}
	startKey, _ := protowire.ConsumeString(cursor[min(len(cursor), garbagePositionSize):])
	return startKey
}

func (m *ReadChangesRequest) getRoutedKey() string {
	return cmp.Or(m.GetSpan().GetStartKey(), m.GetKeys().GetStart())
}

func (m *AcknowledgeGarbageRequest) getRoutedKey() string {
	if recordIDs := m.GetRecordIds(); len(recordIDs) > 0 && len(recordIDs[0]) > garbagePositionSize {
		return string(recordIDs[0][garbagePositionSize:])
	}
	return ""
}

// FindFirstKey returns the object key that selects the partition of m.
func (m *ExportBucketRequest) FindFirstKey() string {
	return max(m.GetKeys().GetStart(), m.GetPosition().GetKey())
}
