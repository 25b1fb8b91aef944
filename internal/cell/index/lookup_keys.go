package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// LookupKeys lists the storage keys that the most frequent requests read first, for a prefetch. The
// zero value is empty.
type LookupKeys struct {
	// Keys is valid until Reset.
	Keys   [][]byte
	buffer []byte
}

// AddKeysFunc is AddObject or AddObjectAndBucket.
type AddKeysFunc func(*LookupKeys, routing.Key, *cellindexv1.Request)

// Reset removes all keys, and keeps their memory.
func (k *LookupKeys) Reset() { k.Keys, k.buffer = k.Keys[:0], k.buffer[:0] }

// AddObject adds the current version that request reads, if it is a GET, PUT or DELETE of one object.
func (k *LookupKeys) AddObject(routingKey routing.Key, request *cellindexv1.Request) {
	switch body := request.GetBody().(type) {
	case *cellindexv1.Request_GetObject:
		k.addKey(currentKeyspace, routingKey, body.GetObject.GetKey())
	case *cellindexv1.Request_PutObject:
		k.addKey(currentKeyspace, routingKey, body.PutObject.GetKey())
	case *cellindexv1.Request_DeleteObject:
		k.addKey(currentKeyspace, routingKey, body.DeleteObject.GetKey())
	}
}

// AddObjectAndBucket is AddObject that also adds the record of the bucket, or of its first partition.
func (k *LookupKeys) AddObjectAndBucket(routingKey routing.Key, request *cellindexv1.Request) {
	k.AddObject(routingKey, request)
	k.addKey(bucketKeyspace, routingKey, "")
}

func (k *LookupKeys) addKey(space keyspace, routingKey routing.Key, suffix string) {
	start := len(k.buffer)
	k.buffer = append(appendKeyPrefix(k.buffer, space, routingKey), suffix...)
	k.Keys = append(k.Keys, k.buffer[start:])
}
