# A test network that failed reads after a cleared deadline

**Symptom.** `TestGRPCMessageHeadersHoldNoMemory` got "unexpected EOF" in 2 of 16 runs with `-race -cpu 1`, eight processes
on two cores.

**Wrong guess.** That gRPC's limit on pings closed the connection after 1,600 resets. Its log showed instead
"Closing: i/o timeout" at simulated time 0, when no deadline could have passed.

**Cause.** The router hijacks an HTTP/2 connection from net/http, which sets a past read deadline and clears it. In gRPC's
`bufconn` a timer callback sets the timeout flag, and it can run after the deadline is cleared. Every later read then
fails. Go's sockets discard such a callback by a sequence number, so the product was not affected.

**Fix.** `transporttest` has its own pipe, whose calls compare their deadline with the clock. A wrapper that retried would
not do, because `bufconn` reports 0 bytes for a partial write. The fault test is unchanged, and passed 64 of 64 runs under
the same load. `TestClearedDeadlineFailsNoLaterRead` failed with `bufconn`.
