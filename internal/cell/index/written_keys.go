package index

import (
	"slices"
	"unicode/utf8"

	"github.com/vokara/cellindex/internal/base/routing"
)

// DescribeStorageKey returns the bucket and the object key to which storageKey belongs. objectKey is empty
// for a record that names none. isIndexKey is false for a key outside Keyspaces.
func DescribeStorageKey(storageKey []byte) (bucket routing.Key, objectKey string, isIndexKey bool) {
	if len(storageKey) < keyPrefixSize || !slices.Contains(Keyspaces(), storageKey[0]) {
		return routing.Key{}, "", false
	}
	var decoded []byte
	if kind := findRecordKind(storageKey); kind != nil {
		decoded, _ = kind.decodeObjectKey(storageKey) // The bound of a deleted range can lack an object key.
	}
	if !utf8.Valid(decoded) {
		decoded = nil
	}
	return routing.Key(storageKey[1:keyPrefixSize]), string(decoded), true
}
