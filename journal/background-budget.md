# One budget for background work

**Problem.** Near capacity, moves, drains and restarts failed calls. Each scan, flush and compaction had its own pacer with 20 to 80% of a
saturated core, so their sum had no bound. Copies followed utilization, which batching keeps near 100% from about a third of the peak rate.

## The signal

| Option | Verdict |
|---|---|
| Utilization | Rejected, see above |
| A probe task in the event loop | Not built. It sees no disk, and would slow an import into a node that has no calls |
| The wait for admission alone | Not built. On a half-idle node, a copy delays the sockets and syncs instead |
| **That wait, plus the excess of reads or commits over their baseline** | Chosen. It comes from the existing histograms, so a call costs nothing more |

The upper quartile ignores a fence or one sick cell. The budget is a fixed function of the delay, because a controller with a target would
need a target per deployment, and winds up when the calls alone exceed it.

## Mistakes

- **A pacer charged the sleeps of another.** A move scans and encodes on one goroutine, with two pacers. Each counted the other's sleep as its
  own work. A step over 0.5 ms now counts as a wait. The two still count each other's computation, so a move gets about half of its guarantee.
- **Drains first had the share of moves.** A drain also removes capacity, and it failed 13,935 calls in that run, so it now has the lowest
  share. That run also had the first mistake and a busy host, so the gain is not isolated.
- **Imports first had the lowest share.** By calculation, a batch of 64 MiB would then exceed its timeout on one saturated core.
- **The migration first lost its own pause.** The pause also shares the cell's log on a slow disk, which the budget does not cover, so it stays.

Fixed ceilings stay: `--snapshot-rate`, the rates of scrubs and of backup uploads, and a move's `--rate-limit`. They protect links and stores
when no call is slow. The page cache is warmed without the budget, because cold caches are then the cause of the delay.

## Other causes that the benchmark showed

`make bench-near-capacity` runs four one-core nodes in four racks, so each event removes a quarter of the capacity.

- **A returning node got no leader back.** The others had a third more than the mean, and a transfer needed 37%. A node with slow calls now
  sheds leaders at any load above the mean. A destination gets them in steps of 2 s, and none while its calls are slower than the source's.
  The evacuation for a maintenance cannot wait, and still gives the previous wave's node several at once.
- **Followers starved.** While applies had a quarter of a busy event loop, 93 slow-call records showed a read of over 400 ms, against 1 at
  404d087. The deferral of a task is now bounded in time.
- **The definition of saturation matters.** A closed loop with 2,048 calls in flight reached 43,000 calls/s, and one with 16,384 reached
  70,000, or failed calls. The benchmark uses 8,192. At 65% of the lower figure, 404d087 failed no call in any event.
- **A shared VM cannot compare versions.** The same binary had a median of 11.7 ms at 28,000 calls/s, and twenty minutes later of 7.3 ms at 45,000.

## Result

`-objects 1000000 -events move,restart,drain` on an idle 32-core VM, alternating. Each run offers 65% of its own saturation rate. The new
version, 1f44a092, also has the other changes to the request path and storage, so the gain of the budget alone was not measured.

| | 404d087 | 1f44a092 |
|---|---|---|
| Saturation, thousand calls/s | 106, 137, 128 | 133, 130, 138 |
| Steady p99, ms | 88, 77, 82 | 78, 106, 53 |
| Move | 213, 201, 135 | 104, 245, 137 |
| Rolling restart | 937, 783, 438 | 366, 352, 146 |
| Drain | 413, infinite, 294 | 266, 250, 250 |
| Failed calls | 0, 568,760 in the drain, 0 | 0, 0, 0 |

Other events have single runs on the shared VM, with intermediate versions:

| Event | 404d087 | With the budget |
|---|---|---|
| A rack's loss and return; a rebuild | No failure at 45,500 calls/s | No failure at 34,500, which was 65%. At 52,000, with a generator that lagged by 0.1 to 0.2 s and a steady phase that already failed calls, 4,804 and 27,916 failed |
| Overload of 15 to 20 s: successful calls/s; last failure after it | 91,000; 3 s | 105,000; 4 s. Both generators lagged |
| Three times the router's saturation rate, for 30 s | Not run | 1,028 of 28,000 calls/s succeeded, and calls still failed 9 s later. The generator shared the router's cores and collapsed too, so the cause is open |

The first version of the budget, with the mistakes above, also failed 57,847 calls in a rolling restart that overlapped the refill of a drained node.

## A flooded cell

One account offers 70,000 calls/s to one bucket, beside 14,000 of other accounts. One run each, on the shared VM. Each pair is p50 and p99 in
ms; without the flood they were about 0.6 and 6 to 11.

| Variant | Other cells | Other accounts of the cell | Failed calls of the flood |
|---|---|---|---|
| Equal turns | 6.1, 74 | 28, 161 | 0 |
| **A cell with 256 queued calls defers its batches** | 2.1, 50 | 13, 127 | 0 |
| 48 instead of 384 writes await evaluation | 2.3, 26 | 6.2, 34 | 8,702 |

The last variant helps by leaving the cores idle, and would limit a disk with slow syncs to about 100 writes per sync. Throttling an account
once it has been refused was rejected without a run: one stall would then keep a legitimate hot bucket below the rate that it had been served.
A flood within the capacity therefore keeps the cores busy, and the neighbours wait for its tasks, its garbage collection and its
compactions. The target of 1.25 times is **missed**, and `shared-node-latency` stays. A default rate limit is the operator's remedy.
