# Proxies for hot cells

**Problem.** A hot cell on 1-core machines is limited by packets: 384 clients each send one call per packet. `skewed`
failed 15,296 calls without any fault.

**Decision.** A hot replica names a proxy in its replies. The client sends that replica's calls to the proxy, which
batches them on one connection. This is the existing forwarding through a follower with an explicit address, so
authorization, limits, deadlines and retry IDs stay with the cell. The control cell takes no part.

| Version, on `skewed` from cold caches | Failed calls |
|---|---|
| Offers polled from other nodes; batches formed by the frame window | 2,154, of which 2,112 in the warm-up |
| Proxies named before their offer arrives; paced frames; the hot node sheds other leaderships | 0, at 789 µs per call |
| With the event loop | 0, at 503 µs, but the hot leader happened to be on a 4-core node |
| The same with the hot leader on a 1-core node | 847 |
| Longer batches on a saturated loop; a follower sends the copy; the copy backs off | 0, 0, 729 |
| Follower reads in time slices | 0, 6, 0; the 6 in the warm-up |

## Failures and their causes

- **A 50 ms window for "hot".** One pause made a replica hot, proxies added delay, and the delay kept it hot: GET p99 of
  104 ms on `quarter`, and 339 proxied calls in a region without a hot bucket. A leaky bucket ignores bursts: 28 to
  39 ms, and 0 proxied calls.
- **The loop read calls without executing them.** With 384 ready connections, a 500 µs batch got one turn in 385.
- **The leader sent the relief copy.** Its queue rose from 25 ms to 2.3 s for 12 s. Most of a copy's cost is in the
  kernel, so a share of the process's time does not bound it.
- **Follower reads were evaluated outside admission.** In the run with 729 failures, one follower held reads for up to
  9 s while its admission queue was short.
- **A bucket of 13,000 calls/s** failed 33,572, 49,844 and 119,219 calls. In the first two runs they fell in the first
  15 to 20 s, when listings took 27% and page faults 16% of the hot node's CPU. Proxies remove packets, not that work.
- **One bucket at 100,000 calls/s from 384 clients** on `quarter` failed 76,071 calls with proxies over their budget,
  and 253,275 within it. Nine other nodes offer too little.
- **A refusal said that the replica was not hot.** Only executed calls carried `hot` and a proxy's address. So the first
  `OVERLOADED` made a client leave its proxy and send every read to the leader, which then refused more. On machines with
  15 to 25% of steal time, 13,000 calls/s failed 587,067 calls, of which 102,000 attempts were proxied. With the load
  reported in refusals, refused reads repeated at followers, and [paced moves](copy-pacing.md#moves), it failed 58,618, and
  661,000 were proxied. Those failures ended at 27 s, when the first 4-core replica joined. The three changes were not
  measured separately.

## Clients pace their frames too

The frame window never closed in a lasting overload, because replies to earlier calls kept arriving. So a client without
a proxy sent one packet per call to a replica whose queue held it for 250 ms. The proxy's pacing moved into
`Stream.SendPaced`, and clients use it for a hot replica. Single runs, in this order, with automation paused:

| Load | Paced | Unpaced | Paced again |
|---|---|---|---|
| `quarter`, one bucket at 100,000 calls/s, 25 s: failed calls | 13,946 | 704,130 | 592,041, with a slower machine as the leader |
| The same: thousand TCP segments per second into the first leader | 28 to 53 | 56 to 67 | 33 to 36, as a follower |
| `skewed`, 13,000 calls/s from 40 clients, 4-core leader: hot p99 in ms, by 4 s | 21, 32, 21, 29, 155 | 72, 66, 56, 70, 66 | |
| The same: proxied attempts | 31,782 | 302,307 | |
| The same from 384 clients: hot p99 in ms | 62 to 96 | 52 to 94 | 87 to 161 |

It gains nothing for 384 clients at 34 calls/s each, which is what proxies are for. At 100,000 calls/s the nodes are then
limited by work: 22% of the leader's process reads the keys of mutations, and 48% of a follower's evaluates reads.

With this and with follower reads under admission, `hot-13000` failed 0 and 18,444 calls on three 1-core nodes, against
110,657 before both. In the second run one follower served a tenth of what the other did, and the leadership passed
through it in the first 4 s.

## Silent proxies, and a leader that cannot receive

**Problem.** The [second check](promise-check.md) found two violations of P3. Four benchmarks in `test/requestpath` now
run one hot cell among nine 1-core nodes, with 96 clients, on 12 cores of a machine that had other load.

| Cause | Fix | Gain by itself |
|---|---|---|
| A stream pings after 0.5 to 1 s, so a client needed 1.2 s to tell a paused proxy from a slow replica | The client pings after 0.1 s and waits 0.2 s. Both grow with its mean latency | Slowest PUT from 1.34 to 0.34 s |
| Both hedges of a read could use paused proxies too | The second hedge goes directly | GET p99.9 from 271 and 266 ms to 40 and 35 |
| The leader stepped down after 0.8 to 1.6 s, and only then did its followers start their 0.7 s | They drop a leader from which they get a pre-vote | PUT p99 from 2.04 s, in one run, to 1.64–1.81. Elections after 0.89 to 1.67 s |
| A proxy held calls until its stream failed, after 3 s, and then for each redial of 2 s. The other replicas also named the deposed leader as a proxy | It returns the calls once a ping or dial has taken 0.9 s, and refuses others until an answer | At 9,000 calls/s, GET p99 from 1.85 to 0.88 s, in one run |

Old and new ran alternately:

| Benchmark | Figure | Old | New |
|---|---|---|---|
| `PausedProxies` | Slowest PUT, ms | 1,343, 1,316, 1,316 | 352, 338, 345 |
| | GET p99.9, ms | 1,265, 14, 1,168 | 15, 36, 38 |
| | Slowest GET, ms | 1,398, 35, 1,370 | 37, 389, 300 |
| `HotLeaderThatCannotReceive` | Failed calls of 742,000 | 1,291, 883, 560 | 0, 0, **6** |
| | GET p99, s | 2.8, 2.8, 2.5 | 1.4, 1.1, 1.1 |
| | PUT p99, s | 3.4, 3.2, 2.8 | 1.8, 1.6, 1.8 |
| `StarvedReplicas` | Failed calls of 218,000 | 6,548, 0, 6, 25,843, 0 | 560, **47,571**, 0, 1,313, 18 |
| | Thousand proxied calls | 125, 123, 121, 112, 125 | 123, 103, 128, 95, 110 |
| `StarvedNodes` | Failed calls | 0, 5,638, 0 | 0, 0, 7 |
| | Thousand proxied calls | 123, 120, 124 | 131, 116, 123 |

Every one-way fault cost one election. The starved cell is at the limit of its capacity, so both versions vary widely.
It had no election, and temporary counters showed that neither new timeout expired in any of these runs. With 14 busy
processes per core instead of 24, replies took up to 1.1 s, and four runs of each version failed no call and proxied 122
to 127 thousand.

### Wrong guesses and rejected options

- **The election was the smaller cause.** With only that and the client changed, GET p99 fell from 2.04 to 1.85 s.
- **An unanswered ping does not prove a partition.** With starved replicas, proxies returned their calls 7, 0, 1 and 3
  times per run. They now also require that their kernel retransmits, and did so in none of 12 runs. The network of
  `--inject-faults` hides the socket, so the one-way benchmark uses the ping alone. A unit test covers real packet loss.
  A proxy still holds the calls of a paused replica for 3 s, and leaves them to hedges and the leader search.
- **Not every proxy has spare CPU.** The client's timeout repeated 4 calls in one earlier starved run, and 31 to 115 per
  one-way run, probably where a hot replica's node was the proxy. The client keeps the route.
- **A pong ends a stream's silence**, which would send new calls to a proxy that cannot reach the replica. A route
  therefore counts its own wait for replies. In a further starved run that sent 31 calls directly, and the existing
  test of the stream's silence 1,412.
- **No reads for a deposed leader until it follows the next one.** GET p99 fell from 1.24 and 1.29 s to 1.14 twice, and
  no call failed in three runs. It was not committed, because it also takes a replica out of a hot cell for up to 1 s
  after a transfer. Such reads still fail at that replica after 0.8 s, which may explain the 6 failed GETs above, and
  one in an earlier run.
- **Not tried:** a shorter quorum check and sending every hedge directly, because both act on saturated nodes.
