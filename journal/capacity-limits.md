# Failures and delays that come from a lack of capacity

Runs on real machines showed these ([real-machine-runs](real-machine-runs.md), [cell-isolation](cell-isolation.md),
[event-loops](event-loops.md), [proxies](proxies.md)). They are not fixed. Three tests show their mechanisms on the simulated clock, with
a cell that executes one call at a time; none repeats a real run.

| Test | Result |
|---|---|
| `TestKnownIssueReducedCapacityFailsCalls` | At 91% of the capacity no call fails. At half the capacity, calls get `OVERLOADED` |
| `TestKnownIssueFloodDelaysAnotherAccount` | The neighbor's slowest call rises from 2 ms to 92 to 424 ms, and none fails |
| `TestKnownIssueLostProxyDelaysTheCallsOfAnotherCell` | The slowest call of a hot cell rises from 121 to 717 ms when a proxy loses power, and none fails |

**What did not reproduce.** A stop of 0.7 s at 99% of the capacity failed no call with a timeout of 30 s. One client with 200,000 calls and a
timeout of 1 s ended each within 10 ms of it on the simulated clock. With 300,000 on the real clock and a load average of 81, that was 73 ms.
So the 0.53 s of [history-checking](history-checking.md) is probably a lack of CPU.

**Not attempted.** A follower's call delay omits its own queue of reads, so a leadership can go to a follower with a backlog. The patch of
[real-machine-runs](real-machine-runs.md) could also block the balancer's transfers, and only those machines showed the effect.
