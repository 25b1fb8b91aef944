# A busy client never left a link without bandwidth

**Found by** an independent tester of clients, as a regression of the [rule for a client that is short of CPU](slow-leader-link.md).

**Symptom.** One client sent 3,000 PUTs/s, and `tc` limited its connection to the leader to 1.5 Mbit/s. It kept that route, and 29,235 of 75,000 PUTs failed.

**Cause.** A full window of calls counted as evidence that the client itself was the backlog. But a slow link fills the window too, before the two probes end.

**Fix.** The rule about the window is gone. A stream sums the time for which its reader waits for input, and a probe is late once that sum has grown by 600 ms.
On a slow link the reader nearly always waits. If the replies wait for the client, it hardly ever does.

| Rejected option | Reason |
|---|---|
| Measure how long the writer waits for the socket | The kernel's buffer can hold the whole window, and it misses a slow direction of the replies |
| Require a full window and a busy reader | The window adds no evidence, and the reader can be busy with the replies of other cells |

**Measurements.** The reproduction has no failure and one route change. `TestFloodingAccountIsRefusedAndItsNeighborIsNot` ran with `-race`, three at a time on two
cores beside six busy loops. Without any rule, each of 3 clients changed its route twice. With this one, none of 12 did. Without the busy loops no variant changed it.

**Cost.** Two clock reads per read of a stream. A client whose reader is busy half of the time needs 0.6 s longer to leave a slow link.

**Tests.** `TestClient_LeavesASlowLinkWhileItsWindowIsFull`. `TestClient_RepeatsNoCallWhileItsOwnReadingIsTheBacklog` is unchanged, and fails without the reader's time.
