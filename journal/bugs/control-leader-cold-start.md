# A control leader lost its leadership at a cold start

**Case:** J24.

**Found by** the developers, in [a run with 1,000 nodes](../control-cell.md#1000-nodes).

**Symptom.** On one core, a new leader lost its leadership during its first round in 3 of 4 cold starts, presumably to
its 1,000 TLS handshakes. The next leader kept it each time.

**Cause and fix.** The presumed cause was wrong.
A later developer logged "transferring leadership because the node is slow" at each such change: the leader's own
round raised its call delay to 24 to 42 ms, against a few ms on the idle followers. The control leader now has an allowance of 250 ms. Exempting it
entirely would keep a starved node in charge of repairs. The cost is that control calls can stay that much slower.

| Cold starts with 1,000 simulated nodes | Load average of the machine | The leader changed within 10 s |
|---|---|---|
| Before | About 80 | 4 of 8 |
| Before | About 40 | 1 of 10 |
| With the allowance | About 45 | 0 of 10 |

The last two rows alone prove little. `TestControlLeaderStaysAtAModerateDelayAndLeavesAtAHighOne` is deterministic, and fails without the allowance.
The simulated nodes' heartbeats lacked a protocol version and were rejected, which these runs corrected.
