// Package index is the data model: buckets, object versions, listings,
// multipart uploads and garbage records, on an ordered key-value store.
//
// It is independent of replication, ownership and retries, and reads no clock. The caller checks a
// request with Validate, then passes it with a Scope to Reader.Read, to FetchGarbage or, if it is a
// mutation, to Evaluator.Evaluate in log order.
//
// An error of type *cellindexv1.Error is the request's result. Any other error
// is a storage failure and says nothing about the bucket.
package index
