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
