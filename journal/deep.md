# The `deep` layout: a region in which every node is saturated

> **Superseded in part:** the rule that defers appends and limits read rounds under congestion, by
> [quorum-reads](quorum-reads.md); the rate of copies, by [copy-pacing](copy-pacing.md).

**Problem.** `deep` has 48 data nodes of 1 core and 4 GiB, with 20 replicas and 13 GB each, and 24,000 calls/s from 384 clients. Its
first run collapsed: 87% of the calls failed. With fewer [probes](slow-leaders.md#unreachable-leaders), the nodes were still nearly
saturated at a third of that rate, with a GET p50 / p99 of 56 / 1,078 ms.

All figures are single runs on virtual machines whose speeds differ by up to a factor of two. Their network is a user-space tunnel on
the node's only core, and their kernel reclaims idle pages of the page cache.

## Results

Default settings, with a garbage collector and a grace period of one minute. The load begins as a step, 3 s before the measurement.

| | Floor, before; after | `standard`, 12 minutes | Uniform keys, 5 minutes |
|---|---|---|---|
| Caches at the start | | Empty, 35 s after a restart | Those of the previous run |
| Failed calls | 0; 0 | 39,291 (0.23%), and 5,695 in the warm-up | 0 |
| GET p50 / p99 in ms | 3.1 / 55; 4.1 / 55 | 83 / 783 | 92 / 405 |
| PUT p50 / p99 in ms | 6.8 / 113; 8.7 / 110 | 100 / 995 | 110 / 494 |
| Process time per call in µs | 311; 356 | 691 | 693 |
| Disk reads per call | | 0.70 | 0.74 |
| Highest memory of a node, with a budget of 1.95 GiB | | 1.4 GiB | 1.4 GiB |
| Disk bytes per object | | 86 | 86 |
| Garbage records acknowledged | | 2.6 million | 0.9 million |

No answer was wrong, and the recorded histories violate only availability, also those of the power losses.
The p99 of all calls fell from about 600 ms in the second minute to 330 ms after the eighth. The highest memory
still grew by 10 MiB per minute at the end. **Neither run meets the target of 2.5 times the floor, and `standard` fails calls:**

- 37,306 failed in the first 30 s. Cold caches took about a dozen nodes past their capacity until leaders had left them.
- 1,984 failed in the eleventh minute. A transfer passed the hottest cell to one of the slowest machines, which then gave away three
  other cells before that one. A transfer knows neither its cell's work nor the successor's capacity, and the call delay omits the
  wait in the admission queue. Leaving congested regions to the balancer, with that wait as its signal, is the next option to try.

Killing the node with the most calls among those sampled, 950 per second, failed no call at the full rate. The region's p99 was 666
and 722 ms in the next two windows of 5 s, after 568 and 694 ms. That run still had two rounds of reads in flight.

## Where the core goes

The bottleneck is packets, not the disk.

| Per node | Idle | 8,000 calls/s | 16,000 | 24,000 |
|---|---|---|---|---|
| Process, in % of the core | 6 | 30 | 32 | 32 |
| Tunnel | 4 | 13 | 17 | 17 |
| Other kernel time | 9 | 18 | 23 | 22 |
| Hypervisor (steal) | 0 | 4 | 17 | 22 |
| Packets/s, in and out | 500 | 2,600 | 4,000 | 4,800 |

These runs had transfers and follower reads turned off. The process's share hardly grows, because rounds and entries are self-clocked
and batch as the latency rises. Outside the process, a packet costs about 0.1 ms. On an idle node, a synchronous write took 0.14 ms
and a direct read 0.06 ms, so 375 syncs and 500 reads per second need under a tenth of the core. The third disk write per sync that
the counters showed was not traced; a plain synchronous write counts as two.

One node with 589 calls/s, in the run at 24,000:

| Packets/s | In | Out |
|---|---|---|
| Clients: data | 645 | 651 |
| Clients: bare TCP acknowledgements | 642 | 631 |
| Nodes: data | 771 | 748 |
| Nodes: bare acknowledgements | 273 | 327 |

It sent 384 appends and responses, 269 term checks and responses and 144 heartbeats and responses per second, and served 9 gossip
exchanges, 8 pings and 31 polls of the routing map. A connection carries 1.3 calls/s, so no call shares a packet. A call takes three
packets, and four once its reply takes longer than TCP's 40 ms of delayed acknowledgement. The floor has 3,300 packets/s per node and
uses 69% of the core, 18% in its process. Its p99 is 13 to 18 times its median. **No variant below brings these machines out of
saturation at 24,000 calls/s.** The work therefore went into staying stable in it.

## Reactions that fed the overload

Each mechanism for one slow node assumed that another node has headroom.

| Cause | Evidence | Change |
|---|---|---|
| Transfers of slow leaders | 669 in a minute at 8,000 calls/s. With them and follower reads off, GET p50 / p99 fell from 27 / 514 to 10 / 90 ms, and one node's probes from 283 to 33 per second | The node's congestion discounts and paces them; see below |
| Two rounds of probes per client after each change of leader | The same 283 probes/s | One probe, to the node that `NOT_LEADER` names |
| The balancer multiplied a node's cost by up to five between 90 and 100% utilization | 256 transfers in 150 s, then ten replica copies and a move of 24 million records | While the median is over 85%, only the call delay marks a node as saturated. About 0.4 transfers per second remain |
| Polls of the routing map after 250 ms without a result | Up to 31 per node and second | After 1 s, if the leader's node answers. 3 to 6 remain |
| Held probes were checked every 5 ms | 7% of the process's CPU time | They wait for the replica's next `TermState` |
| `ConnectAll` visited the cells in one order, with a round every 10 ms | 122 transfers before the load began | Random order and one round. With the other changes, 51 |

The options for transfers, at 24,000 calls/s:

| Option | Transfers per second | Failed calls |
|---|---|---|
| None, and the balancer paused | 0 | 2.2% of 40 s, in 17 cells, and lasting |
| Compare with each follower's peak of the last 6 s | 7 | 0.9 to 5.2% of 30 s, in three runs |
| Subtract five times the upper quartile of all the node's followers, and pace | 1.7 | 0.6% of 240 s |
| The same, decaying with a half-life of 8 s (chosen) | 0.4 | 0.12% of 140 s, of which 93% in the first 15 s |

The second option was not kept in the history. It failed because a node's seven leaders each choose the better of two followers, and
all leave at once. The last row also has the deferred appends below.

## Fewer packets

Switches changed every 20 s within a run. The table gives the p50 of all calls in ms, against the neighboring windows without them.

| Variant | p50 | Without | Packets/s in | Kept |
|---|---|---|---|---|
| The slower follower gets its appends with the heartbeat | 104, 110 | 117 | Unchanged | Under congestion |
| That, and no heartbeat after a recent append | 123 | 140 | 2,300 instead of 2,400 | No |
| One round of reads in flight | 135, 102 | 140, 110 | 2,400 instead of 2,500; 2,200 instead of 2,400 | Under congestion |
| `TCP_QUICKACK` off after each write | 109 | 104, 110 | 2,400 instead of 2,450 | No |
| All of the above | 102 | 140 | 2,300 | |
| Workers first yield to the network poller | 156 | 133 | 2,600 | No |
| `--read-lease` | 79 | 131 | 2,400 | It remains a switch |
| 1 ms of timer slack, on one node | | | Unchanged | No |

The two that stay gain 5 to 10% each, which is near the noise of one window. They stay because they relieve the slowest nodes most,
and only those fail calls: one round in flight cut such a node's packets from 2,000 to 1,700 per second. Without congestion both would
only add latency, as [replication-messages.md](replication-messages.md) found.

**Wrong guesses.** The Go runtime's monitor thread was suspected of the 16,000 context switches per second, but it causes 400 and uses
1% of the core. Log syncs of 100 to 600 ms looked like the disk, but a finished sync waits in the network poller behind hundreds of
ready connections. Timers bypass that queue, so the process delay often stays near 1 ms on such a node.

## Power loss

All processes were killed and the page caches dropped, after a `sync`. That measures the restart, not the loss of unsynced writes.

| Restart | Every cell has a leader after | Calls fail for |
|---|---|---|
| Without load | 6 s | |
| Without load, disks at 50 MiB/s and 500 IOPS | 7 s, with 2,100 reads and 190 MB per node | |
| At 24,000 calls/s; a starting replica refuses probes | 37 s | Over 60 s |
| At 24,000 calls/s; probes are held until the replica knows a leader | 27 s | 45 s |

A refused probe was repeated every 250 ms by every waiting session, and replays that take 2 s took up to 28 s. Holding them left 2,700
probes per node and second, 400 of them relayed. A client whose calls are slow now gives a named leader time to answer first, which was
not measured in a power loss. The generators fell behind in the loaded runs, which are therefore void as measurements of latency.

## Repair

One run of 590 s at 24,000 calls/s. Times count from the kill, and include the repair delay of one minute. A replica has 645 MB.

| Loss | Repaired after | Failed calls at the kill; during the repair | p99 of all calls in ms, before; while copying |
|---|---|---|---|
| One node, 20 replicas | 5.1 minutes | 0; 36 | 410 to 740; up to 1,640 |
| Then two nodes of one rack, 40 replicas | 4.9 minutes, the last 50 s without load | 2; 5 | 400 to 470; 670 to 1,020 |
| Then its other two nodes, 42 replicas, without load | At most 2.3 minutes, by one check | | |

A whole rack was not measured: the script killed its nodes two at a time. The target for a node is 2 minutes. The median copy got
6 MB/s from the saturated cores, and the last one took another 50 s by itself. The step at the start of this run failed 682 calls.
