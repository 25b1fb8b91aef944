# Failures and delays that come from a lack of capacity

**Cases:** J27, J28.

Runs on real machines showed these ([real-machine-runs](../real-machine-runs.md), [cell-isolation](../cell-isolation.md),
[event-loops](../event-loops.md), [proxies](../proxies.md)). They are not fixed. Three tests show their mechanisms on the simulated clock, with
a cell that executes one call at a time; none repeats a real run.

| Test | Result |
|---|---|
| `TestKnownIssueReducedCapacityFailsCalls` | At 91% of the capacity no call fails. At half the capacity, calls get `OVERLOADED` |
| `TestKnownIssueFloodDelaysAnotherAccount` | The neighbor's slowest call rises from 2 ms to 92 to 424 ms, and none fails |
| `TestKnownIssueLostProxyDelaysTheCallsOfAnotherCell` | The slowest call of a hot cell rises from 121 to 717 ms when a proxy loses power, and none fails |

**What did not reproduce.** A stop of 0.7 s at 99% of the capacity failed no call with a timeout of 30 s. One client with 200,000 calls and a
timeout of 1 s ended each within 10 ms of it on the simulated clock. With 300,000 on the real clock and a load average of 81, that was 73 ms.
[late-timeouts](late-timeouts.md) later found a defect and measured the effect of a lack of CPU.

A leadership could go to a follower with a backlog, which [successor-with-backlog](successor-with-backlog.md) fixes.

## Attempts on pinned cores

Eight cores of a 32-core virtual machine were reserved. Kernel threads of other disk work still ran on them. All data was in tmpfs, so no
sync or read waited for a disk, and the page cache was never cold. Nodes used TLS, and calls had Poisson arrivals. Each case ran once, unless its entry says
otherwise.

| Case | Entry | Defect |
|---|---|---|
| The loss of a cell | [lost-cell-latency](lost-cell-latency.md) | None at 2,000 calls/s; 0.1 ms is unexplained at 10,000 |
| A hot bucket after a restart, and with a fault | [hot-bucket-below-capacity](hot-bucket-below-capacity.md) | None |
| A drain with a full backup store | [drain-with-full-store](drain-with-full-store.md) | None |
| A flood | [flood-below-capacity](flood-below-capacity.md) | None |
| Clients that start together | [handshake-collapse](handshake-collapse.md) | Fixed |
| Calls that end after their timeout | [late-timeouts](late-timeouts.md) | Fixed |
