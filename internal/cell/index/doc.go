// Package index is the data model: buckets, object versions, listings,
// multipart uploads and garbage records, on an ordered key-value store.
//
// It is independent of replication, ownership and retries, and reads no clock. The caller checks a
// request with Validate, then passes it with a Scope to Reader.Read, to FetchGarbage or, if it is a
// mutation, to Evaluator.Evaluate in log order.
//
// An error of type *cellindexv1.Error is the request's result. Any other error
// is a storage failure and says nothing about the bucket.
//
// # Adding a kind of record
//
//  1. Give it a keyspace in keys.go, and name that in encodeBoundary if an object key follows the routing key.
//     Moves, backups and recoveries then copy it. A record that each partition has uses encodePartitionKey.
//  2. Add its row to recordKinds, which says what a deletion, restore, export, import, verification, size
//     estimate and split of a bucket do with it. Write it only from the row's protocol version.
//  3. Create one in populateBucket. The tests compare the row with what the record does.
//
// Three smaller additions need no row, and are restored, exported and imported without further code:
//
//   - A setting of a bucket extends BucketConfiguration and ValidateConfiguration. Change it with
//     updateConfiguration.
//   - An attribute of a version or delete marker extends ExtendedAttributes and ValidateVersion.
//   - A check or an effect of every change to a version belongs in applyVersionChanges. No other function
//     writes a version, and nothing is written before it.
package index
