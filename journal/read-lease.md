# A lease that two clocks check

> **Deleted** once [term checks](term-checks.md#the-lease-is-deleted) gave the same latency without a clock.

**Problem.** A confirmed read takes two round trips. A usual lease removes one, and returns stale data when the leader's machine is
frozen and its monotonic clock stands still.

| Option | Outcome |
|---|---|
| The reply carries the remaining lease, and the client subtracts its own round trip | Unsafe: a leader that was frozen before the call reports a remainder that has long passed |
| The client compares the age of the lease with its earlier replies from that cell | A client calls most cells less than once per lease |
| Each call carries the client's clock, and the connection keeps eight readings (chosen) | A lease that began after a call arrived also began after the client sent it. One reading serves all cells of the node, and a read that is not covered is confirmed without another trip to the client |

The promise is 600 ms, about the election timeout, so a silent leader is replaced as fast as before. A crashed one is not. A process cannot know
whether its predecessor promised anything, so every node refuses votes for its first 600 ms, also with the switch off.

Review found two holes in the first version. A gRPC call used the node's own client, whose clock freezes with the node's. And the
reading could predate the call. Both are fixed.

`quarter`, 384 clients, switched at run time; p50 / p99 in ms. The floor's GET was 2.6 to 3.1 / 12 to 20.

| Pair | GET, confirmed | GET, lease | PUT, confirmed | PUT, lease |
|---|---|---|---|---|
| 1 | 9.6 / 29 and 11.1 / 40 | 3.5 / 21 | 13.5 / 38 and 16.2 / 55 | 11.7 / 43 |
| 2 | 13.5 / 53 | 5.1 / 35 | 18.2 / 64 | 15.2 / 59 |
| 3 | 12.7 / 52 | 4.1 / 37 | 17.2 / 64 | 12.7 / 55 |

The lease cuts the median of a GET to a third and its p99 by about 30%, and saves 15 to 25% of a node's packets. It does not halve
the p99, because that is set by pauses of the leader's own machine. It stays off by default, since the default trusts no clock.
