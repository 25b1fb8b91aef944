package cell

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// maxUncommittedKeyCount keeps the list at about 6 MB.
const maxUncommittedKeyCount = 5_000

// InspectReplica sets the fields of inspection that describe the state from which a recovery would start, after
// termStarts have shortened log. Only the buckets in span are listed. The replica may be running.
func InspectReplica(
	log *raftlog.Log, store *storage.Store, span routing.Span, termStarts []*peerpb.TermStart,
	inspection *peerpb.ReplicaInspection,
) error {
	result, err := replica.Inspect(log, store, OwnershipKeyspaces, termStarts...)
	if err != nil {
		return err
	}
	inspection.LastTerm, inspection.LastIndex, inspection.State = result.LastTerm, result.LastIndex, result.State
	inspection.CommitIndex, inspection.CommittedStateSize = result.CommitIndex, uint64(result.CommittedStateSize)
	keysByBucket := groupObjectKeys(result.UncommittedKeys)
	bucketsByKey := map[routing.Key]*cellindexv1.UncommittedWrites_Key{}
	err = replica.ReadWithLog(log, store, contentKeyspaces, result.LastIndex, func(reader kv.Reader) (err error) {
		inspection.Content, err = DescribeContent(reader, span)
		for key := range keysByBucket {
			err = errors.Join(err, index.ScanBuckets(reader, routing.SingleKeySpan(key), func(b index.BucketSummary) {
				bucketsByKey[key] = &cellindexv1.UncommittedWrites_Key{
					Account: string(b.Account), Bucket: string(b.Name),
				}
			}))
		}
		return err
	})
	if err != nil {
		inspection.Content = nil // The replica may be the only one left, so it stays recoverable without names.
	}
	inspection.UncommittedWrites = describeUncommittedWrites(keysByBucket, bucketsByKey)
	return nil
}

// groupObjectKeys returns the sorted object keys of storageKeys. A bucket without any has only the empty key.
func groupObjectKeys(storageKeys [][]byte) map[routing.Key][]string {
	keysByBucket := map[routing.Key][]string{}
	for _, storageKey := range storageKeys {
		if bucket, objectKey, isIndexKey := index.DescribeStorageKey(storageKey); isIndexKey {
			keysByBucket[bucket] = append(keysByBucket[bucket], objectKey)
		}
	}
	for bucket, keys := range keysByBucket {
		slices.Sort(keys)
		if keys = slices.Compact(keys); len(keys) > 1 && keys[0] == "" {
			keys = keys[1:]
		}
		keysByBucket[bucket] = keys
	}
	return keysByBucket
}

// describeUncommittedWrites returns nil if keysByBucket is empty.
func describeUncommittedWrites(
	keysByBucket map[routing.Key][]string, bucketsByKey map[routing.Key]*cellindexv1.UncommittedWrites_Key,
) *cellindexv1.UncommittedWrites {
	if len(keysByBucket) == 0 {
		return nil
	}
	writes := &cellindexv1.UncommittedWrites{}
	for _, routingKey := range slices.SortedFunc(maps.Keys(keysByBucket), routing.Key.Compare) {
		bucket := bucketsByKey[routingKey]
		for _, key := range keysByBucket[routingKey] {
			if writes.KeyCount++; writes.KeyCount <= maxUncommittedKeyCount {
				writes.Keys = append(writes.Keys, &cellindexv1.UncommittedWrites_Key{
					Account: bucket.GetAccount(), Bucket: bucket.GetBucket(), Key: key,
				})
			}
		}
	}
	slices.SortStableFunc(writes.Keys, func(a, b *cellindexv1.UncommittedWrites_Key) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Bucket, b.Bucket))
	})
	return writes
}
