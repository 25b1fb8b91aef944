# Unread gRPC replies were buffered without a bound

**Case:** `unread-replies`.

An independent tester of limits made `ListObjects` calls on one connection and read no reply. The router, or any node,
passed 1 GiB after about 660 calls.

**Cause.** gRPC queues a unary reply and ends its handler, and with it the reservation.

**Fix.** The server encodes each reply of the `IndexService` into a buffer that reports when gRPC frees it, and counts it
for its connection until then. Beyond the connection's share, a large reply to a read becomes `OVERLOADED`. A mutation
is refused only before it runs. A JSON reply has a write deadline.

`MaxConcurrentStreams` was the obvious option. But the calls of a lost cell would then use up a connection's streams, and
block those of healthy cells.

**Cost.** A buffer of at least 1 KiB and three mutex acquisitions per gRPC call. The effect on throughput was not measured.

**Tests.** `TestUnreadGRPCRepliesAreBoundedPerConnection`, `TestUnreadJSONReplyIsDropped`.
