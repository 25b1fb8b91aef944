# The request path for hundreds of clients

> **Superseded in part:** the read protocol, by [quorum-reads](quorum-reads.md); the remedy for a hot cell, by
> [proxies](proxies.md); workers and direct writes, by [event-loops](event-loops.md).

**Problem.** With 384 clients `dense` failed 1 to 2% of its calls without a fault, and the p99 of a GET was 6 to 8 times the floor.
The path had been tuned for one saturated cell. This entry supersedes [congestion.md](congestion.md) and
[read-confirmation.md](read-confirmation.md), the trigger in [follower-reads.md](follower-reads.md), and inline execution in [admission.md](admission.md).

Unless stated, runs are on `quarter` with 384 clients, last 7 to 12 s, and switch one mechanism at run time. Latencies are p50 / p99 in ms.
The machines lost 2 to 7% of their time to the hypervisor on average, and single ones much more. The floor's GET p99 was 20, 12 and 15 at
different times, and two runs of one variant differ by up to 1.7x. Only the CPU and packet counts are precise.

## Each mechanism by itself

The base has no client term check and no frame pacing; earlier measurements had shown both to lengthen the tail. It reads on the leader,
asks the fastest follower, starts four rounds per round trip, and executes light cells inline. The balancer was paused.

| Variant | GET | PUT | Worst cell's GET p99 | µs per call | Packets in and out per node, thousand/s | Decision |
|---|---|---|---|---|---|---|
| Base | 12.7 / 50, 10.6 / 55 | 17.9 / 62, 15.5 / 68 | 106, 78 | 194, 190 | 29.8, 30.3 | |
| Follower reads for the hottest cell | 12.2 / 100, 10.8 / 51 | 15.8 / 54, 14.3 / 46 | 168, 168 | 193, 187 | 29.8, 30.6 | Only once a read waits 40 ms |
| No frame window | 10.0 / 33, 10.0 / 51 | 14.6 / 45, 14.9 / 67 | 45, 83 | 186, 186 | 28.4, 29.0 | Kept, but it closes at the third frame |
| No inline execution | 11.1 / 35, 10.2 / 52 | 15.8 / 49, 14.9 / 67 | 52, 74 | 192, 189 | 29.2, 30.4 | **Deleted**, with its watchdog and replaceable readers |
| One round per round trip | 10.4 / 33, 10.2 / 55 | 13.8 / 43, 13.8 / 68 | 53, 152 | 184, 183 | 28.3, 29.0 | Two |
| Ask both followers | 10.4 / 36 | 15.8 / 49 | 78 | 191 | 35.4 | No |
| Always two entries in flight | 10.6 / 44 | 14.6 / 56 | 266 | 187 | 31.0 | No |
| Delayed TCP acknowledgements | 10.2 / 30, 9.8 / 52 | 14.6 / 41, 14.3 / 66 | 41, 135 | 193, 192 | 28.6, 29.2 | No |

Later builds, each beside its own base:

| Variant | GET p99; base | µs per call; base | Decision |
|---|---|---|---|
| Every reply written by its own goroutine's caller, without a limit | 56, 50; 71, 48 | 208, 202; 213, 201 | No difference; the limit stays for clients that send from one goroutine |
| `GOMAXPROCS` of 2 on 4 cores | 61, 74; 56, 50 | 185, 177; 208, 202 | No: 12% less CPU, and a longer tail |
| `GOMAXPROCS` of 8 | 58; 50 | 209; 202 | No |
| Workers never yield | 55, 68; 56, 50 | 208, 200; 208, 202 | Yields stay |
| One follower syncs every 50 ms | 108, 90; 71, 62 | 201, 187; 202, 202 | No |
| Appends start no read round | 79, 64; 71, 62 | 205, 200; 202, 202 | No |
| The same, with four rounds per round trip and never a follower read, at twice the usual steal time | 143, 102; 71, 62 | 205, 193; 202, 202 | Follower reads stay |

**Wrong guess:** that follower reads and the frame window could go, leaving one read path. One bucket at 100,000 calls/s from 48 clients needs both:

| Variant | Answered calls/s | GET | PUT |
|---|---|---|---|
| Both | 100,000 | 75 / 209, 63 / 171 | 54 / 104, 41 / 98 |
| No frame window | 100,000 | 117 / 592 | 132 / 318 |
| No follower reads | 74,000 | over 1% failed | over 1% failed |

So followers keep reading, by the mirror image of the leader's exchange, through the same queue.

## Where the CPU goes

The null service takes 94 to 110 µs per call. A profile of 12 nodes at 192 µs is flat:

| Work | Share |
|---|---|
| Socket reads and writes with TLS | 22% |
| Lookups, listings and prefetches | 20% |
| Applying entries, mostly inserts into the memtable | 9% |
| Log syncs | 7% |
| Flushes and compactions | 8% |
| Go scheduler | 7% |

A node's cost hardly depends on its calls: one with 3,600 calls/s took 1.3 cores, and one with 13,400 took 1.4. Replication and confirmation
rounds start as soon as the previous ones end, so a node receives 10,000 to 21,000 packets/s and performs 2,000 disk writes/s either way. The least
possible for an unbatched GET is two packets, a read, a write and one wake-up. It now has one more wake-up, for the worker, and its share of a round.
The first touch of a page costs 15 to 20 µs on these machines, which makes every growing cache expensive.

## Load that waiting clients create

| Version | Result |
|---|---|
| A waiting session probes all replicas every 12 ms or more, and each map poll picks new nodes | 2,000 clients: 43,000 packets/s into each node, p50 of 140 to 850 ms for the whole run |
| A follower holds a probe until its state changes; map sources last 40 s; servers do not ping idle clients | The same start failed 24,543 calls, and recovered after 8 s |
| Clients connect before the load, as those of the null service do (`ConnectAll`) | No failed call; GET 15.8 / 85 |
| The same build on `deep` | 87% of calls failed: the leader was still probed 5 times a second per waiting cell, and relays 8 times |
| A client judges its leader by the stream, and waits four times its recent latency before it probes | One failed call at a third of the rate; the entry on `deep` continues from there |

2,000 clients that start together at the full rate without `ConnectAll` still overload 12 nodes with handshakes for several seconds.

## Cold caches and rack losses on `dense`

`quarter` had lost two racks without a failed call. `dense` still failed calls, always in a few hot cells, and always after the cell had
refused an account whose queue was over 2 s long. Failures count the warm-up too.

| Build | Start with cold caches | Rack losses |
|---|---|---|
| As on `quarter` | 2,750 failed | 0 and 13 |
| More workers for a cell that waits for the disk; fewer probes | 5,900 and 24,348, after a restart | 0 and 1,068 |
| A busy follower keeps its reads; reads go by queue delay; the row cache's index is populated at start | 0 | 340, 0 and 0 |
| The backlog of an election is spread over the replicas | 0 | 0, 0 and 0, one for each rack of the hottest cell |

The changes within a row were not measured separately.

- **Wrong guess:** that imported tables were missing from the page cache. Most nodes did one or two disk reads per second.
- A profile of the first seconds showed 6% of the time in page faults of the row cache's index, 6% in `malloc` for the block cache, and
  23% in follower reads. A client took a follower for silent once its own single read had waited 200 ms, and repeated that read on the leader.
- Most workers of an overloaded node were parked on the mutexes of Pebble's block cache, which the next section addresses.
- A comparison of five variants ran one binary five times, because its build had failed. It gave 53,464, 29, 2,690, 2,531 and 0 failed calls,
  so single runs of a restart prove little. The worst followed an idle minute, after which these machines have returned free memory to their host.
- In the 340 failures, the hottest cell failed over to a node that lost 60% of a core to the hypervisor. Its queue was 2.2 s long, and the
  other replica's 0.2 to 0.9 s. Elections then went by position alone.

## Three passing runs were not enough

On 48 other machines, 8992514 failed 22,464, 7,855 and 0 calls in three rack losses, and 7,479 in a further run of three. The nodes' logs
showed one replica of a hot cell with a queue that grew by a second per second up to the timeout and then collapsed, while the other's was short.
There were three causes.

- **The backlog was not spread.** A client stayed on a replica until it had 16 more calls there, and the leader counted another 16. A client's
  backlog for the hottest cell is about 30 reads, so all 384 clients sent all of it to the follower. The reported queue delay then outweighed
  the calls in flight tenfold. It is seconds old, so all clients switched together. The margin is now an eighth of the calls in flight, and the
  delay only scales their count. The test of the first version had asserted that every read went to the follower.
- **A follower executed abandoned reads.** The client repeated a read on the leader after half of its timeout, but had sent the follower all of it.
- **Workers waited for Pebble's block cache.** It has 16 shards on 4 cores, and each inserted block excludes the readers of one.

To compare variants, the region was restarted and offered 520,000 calls/s for 7 s, more than it serves with cold caches. Runs alternated.

| Variant | Thousand failed calls | Its base | Decision |
|---|---|---|---|
| 512 shards | 136, 161, 30, 109, 104, 97, 73 | 664, 193, 113, 182, 187, 198, 223 | **Chosen,** with shards of at least 16 MiB, which gives 192 here. It needs `go:linkname` |
| Slices of 20 ms once calls have waited 300 ms | 231; with the shards, 74 | 664, 193 | No. With the shards, three rack losses still failed 5,505 calls |
| Those slices, and four workers per cell | 272 | 231 | No |
| Those slices, the shards, and huge pages for `malloc` | 689 | 74 | No |

The base's 664 followed an idle minute. Like the huge pages, it probably had to fault in memory that the host had taken back.

**Wrong guess:** that early refusals caused the failures, because nearly all failed calls had waited in a throttled client. A simulated cell with an
election's backlog and 40% of the needed speed for 4 s failed no call under the old limit. Only at 71% for 10 s did it fail 106 of 14,000.

| Limit of a new backlog: wait; share of the timeout; growth | Successes of 5,000 at 3x overload | Refusals with 100 accounts | Decision |
|---|---|---|---|
| 2.5 s; 1/2; 4 | 5,000 | 755 to 830 | **Kept** |
| 6 s; 7/8; not extrapolated | 3,746 | | No, although three rack losses failed no call |
| 6 s; 3/4; 3 | 4,711 to 4,999 | 909 to 1,002 | No: the test allows 999 |
| 4 s; 3/4; 4 | 4,826 to 5,000 | 758 to 844 | Landed as 24b4e5a, and reverted. The simulated cell fails no call, but a flood test had to run twice as long |

With these changes, 7d9d2d6, three rack losses failed 0, 0 and 8,666 calls. In the last, the election went to a node that had lost 2.1 of its 4 cores to
the hypervisor two minutes earlier. It handed over after 1.4 s, and its queue was sent again. A voter now delays its campaign by four times its call
delay beyond 15 ms, up to 250 ms. The same three losses then failed no call, at ad2dd8a. The machines were also faster by then, with a p99 of 60 ms
before the faults instead of 70, so the runs do not isolate that change. Keeping the followers of a hot cell warm is the next thing to try.

Those runs had the limit of 4 s. With 2.5 s again, at 8ba7c29 and on other machines, three rack losses and 2,000 clients failed no call either. The p99
was 44 to 69 ms before the faults, and 54 to 192 from 3 s after them, against 56 to 80 and 61 to 287 at ad2dd8a. With 2,000 clients the GET p99 was 85, against 68.

The delay costs a uniformly slow cell up to 250 ms per election, and its test covers only a voter that has recently handed over.

One bucket at 100,000 calls/s failed 10,339 calls in its first 12 s on that build, and none in the next 12 s. That is not diagnosed.

The deleted mechanisms are in 556257d. The switches for the other variants of this entry were a few lines each, and were not committed.

## One hot cell on 1-core machines

At b022916, one cell on three 1-core machines that lost 20 to 25% of their time to the hypervisor got 13,000 calls/s from 40 clients. Three runs of
20 s failed no call. One of the three generators saw GETs at 129 / 1,265 with cold caches, then 75 / 197 and 80 / 240, and PUTs at 245 / 1,370,
108 / 366 and 143 / 447. That is no better than the p99 of 132 to 222 in [hot-cell.md](hot-cell.md), on other machines.

## What remains

The p99 of a GET is 3.1 to 4.1 times the floor. At a fifth of the rate it is 1.75 times, and with a lease 3.4 times, so most of the
excess comes from contention for the machine and not from the protocol. A trace of one node showed about four pauses per second of 7 to 13 ms
in running goroutines, some under a cell's mutex. They are either the hypervisor or the kernel's time slices; the trace cannot tell which. A call
needs four to five wake-ups on two machines where the null service needs one, and each can meet such a pause.

Two earlier runs with leases on `dense`, one of them without garbage collection, were void: some generators had become so slow that the floor's own p99 was 77 ms.
