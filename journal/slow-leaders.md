# Leaving a slow or unreachable leader

> **Superseded in part:** forwarding through a follower, by [proxies](proxies.md).

**Problem.** A leader that still sent heartbeats kept its cell however slow it was. One node that delayed its packets by
100 ms tripled the region's p99 for as long as the fault lasted. A leader that clients could not reach failed its cells' calls.

## What to measure

| Signal | Outcome |
|---|---|
| Latency that clients report | Not built: one badly connected client could cause elections |
| The leader's latency against its own past | Not built: a leader that is slow from its election on has no baseline |
| CPU utilization | Nodes were 65 to 75% busy whether they received 10,000 or 28,000 packets/s, because rounds are self-clocked and batch under load |
| The leader's round trips alone | Cannot tell a slow leader from two slow followers. A process that runs a tenth of the time sends and receives within its own time slices, and sees nothing |
| Process delay + log sync + nearest round trip, compared with the same sum of a follower (chosen) | Followers measure their round trips only while the leader's sum exceeds 15 ms, so a healthy cell sends no additional message |

The process delay is sampled at random intervals, because ticks of 100 ms would follow the period of a CPU quota. Each part is a
median of five samples: with a moving average, one pause of 500 ms would stay above the threshold for over a second.

**Wrong guess.** A follower first reported only its round trip to the other follower. With a rack cut off there is none, so its
round trip was the one to the overloaded leader, and the leader kept its cells: 97,458 calls failed on `quarter` (with the frame
window, follower reads and the balancer off). A follower now also reports the shortest round trip of its whole node.

## Results on `quarter`

Single runs with 384 clients. The table gives the p99 of all calls in consecutive seconds, in ms.

| Fault of one of 12 nodes | Before | From the fault on |
|---|---|---|
| 100 ms added to its packets; balancer paused | 47 to 161 | 276, 504, 1,707, 1,035, 421, 61, 151, 76 |
| Stopped for nine tenths of the time | 46 to 72 | 831, 535, 83, 129, 60, 69 |
| 5% of its packets lost | 48 to 421 | 59 to 69; no transfer |

All five leaders left the delayed node 1.6 s after the fault began. A median does not see 5% loss. With continuous traffic TCP
repeats a lost packet within a round trip, so that hardly shows in the p99 either.

During an import that saturated every 1-core node, one node handed over 94 times in 8 minutes. The 30 s for which a replica then
declines the leadership bounds that, but does not prevent it.

## Unreachable leaders

| Option | Outcome |
|---|---|
| Clients ask a follower to request a transfer | Not built: needs a quorum of clients to be safe against one bad client, and fails if different clients miss different racks |
| Forward calls over the Raft stream | Not built: a page of a listing would delay the heartbeats of every cell |
| Forward calls over a call stream of the follower (chosen) | The leader stays. A follower that cannot connect either is independent evidence, and requests a transfer |

The first version counted a TLS handshake of over 1 s as unreachable. Overloaded 1-core nodes then transferred leaderships 1,033 times in two
minutes. Only a connection that is refused, rejected or not accepted counts now.
