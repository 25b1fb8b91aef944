// Package client is the Go client of cellindex.
//
// A [Client] holds the region's routing map and sends each call to the cell that
// owns the bucket: to its leader or, if that is slow or busy, to a follower or
// through another node. It has one connection per node, and concurrent calls share
// network writes. The client follows leader changes and bucket moves, and retries
// until the call's timeout. A retried mutation takes effect at most once. Queues
// and limits are kept per cell and per account, so the calls for an unavailable
// cell or an overloading account do not hold up other calls in the client.
//
// # Errors
//
// A failed call returns a *[cellindexv1.Error]. Test its reason with
// errors.Is(err, cellindexv1.Error_NO_SUCH_KEY). Its outcome covers all attempts:
//
//   - REJECTED: the result is final.
//   - NOT_APPLIED: the call had no effect, and never will.
//   - UNKNOWN: the mutation may have taken effect, or may until its commit deadline.
//
// To be able to repeat a call whose outcome is unknown, set its RequestId,
// CommitDeadline and HistoryId yourself; see [Client.NewDeadline].
package client
