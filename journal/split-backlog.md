# A split failed calls that its cell carried

> **Superseded in part:** the detection of an overload, by [split-near-saturation](bugs/split-near-saturation.md).

**Problem.** An automatic split failed up to 80,000 calls at 65 to 75% of its cell's saturation rate, and [a lower share did not help](split-relief.md#yielding-first-did-not-help).

The runs use `near-capacity -nodes 6 -cells 4 -objects 10000 -saturation-rate 1000`, with the events `automatic-split`, `automatic-move`, `no-split`, `split` and `ramp`.
Single runs had ten reserved cores of a very busy machine, where the saturation rate varied from 47,000 to 85,000 calls/s.

## The profile

One run at 70% failed 139,694 calls. The failures began before any move, in the 7 s that prepared three boundaries. The budget charged the split 6% of the leader's core then.
Its follower stayed under 90% of its core, with a delay of at most 12 ms.

| Share of the leader's samples, % | Before | Boundaries | Moves |
|---|---|---|---|
| The event loop, without the split's entries | 95 | 51 | 53 |
| Scans of the split or the moves | 0 | 10 | 22 |
| Evaluation of the garbage transfer | 0 | 5 | 0 |
| Flushes and compactions | 0 | 16 | 5 |
| Go's background collection | 1 | 9 | 7 |

| Cause | Change |
|---|---|
| Each boundary rewrites the partition's garbage through the log, uncharged. That also causes flushes | A step is charged twice the time of a copy of its bytes |
| A scan read the clock every 16 rows. Sixteen garbage chunks or pages of retry results took over 0.5 ms, which counts as a wait of 50 µs | A row counts by its size |
| The boundaries allocated 1.9 GB in 5 s, of which 0.6 GB were growing TLS buffers | Buffers are reserved or reused |
| A move that waited for its slot already journaled every write, with all of the bucket's retry results | It starts only with a slot |
| A compaction took its guaranteed 20% on top. With the split at 2%, the delay still rose by 0.2 s per second | Deferrable work has 2% during a new backlog and during a relief, unless it is urgent |
| After 1 s, that backlog counted as an overload, which gave the split 60% | It takes 10 s of a backlog, or 2 s of refusals or of a delay of 1 s. The share is then 80% |
| **The queue does not hold 3.5 s.** Its 32 MiB are 25,000 calls, or 0.4 s at this rate. Once it is full, the clients are throttled unevenly | None; see below |

A manual split has one boundary and the share of an ordinary move, and never entered the state of an overload.

**The saturation rate overstates the headroom.** Without any split, one compaction delayed the calls at 70% by 0.4 s, and no call failed. At 78%, a flush alone delayed them by 0.6 s.

## Steps, one run each

| Version | Load | Failed calls |
|---|---|---|
| cc5e1e73 | 70% | 139,694 |
| The charges, and a split that yields alone for 6 s | 70% | 4,312 |
| Also the slots, and compactions that yield for 4 s | 70% | 0 |
| Also compactions that yield to every relief, and 10 s | 78% | 36,239 |

The gain of the allocations was not isolated. The collections during the boundaries of an overload fell from 6 to 9 per second to 2 to 3.

## What failed

| Option | Result |
|---|---|
| A 1-core leader splits into halves, which saves half of the work | The first handoff came after 12 s, as with four parts. The source stayed overloaded, because it also follows the destination, and 60,269 calls failed after the split, against 1,005 to 4,764. Removed before it landed |
| A queue of 128 MiB | 251,112 calls failed at 85%. With a long queue, a collection took up to 0.2 s of each cycle. Not kept |
| The control cell starts the moves one after another | Not built. Each would cost two or three rounds, of up to 4 s in a large region. The source's slot costs half of one |

## Result

Two comparisons on an idle 32-core VM, each of three alternating runs with the three loads at once. Each run offers a fraction of its own saturation rate.
The first candidate had a backlog period of 4 s, and compactions yielded to a relief only in an overload. 2abcebf5 has the final rules, and also other changes to
admission, reads and the event loop. Each entry is the failed calls, with the offered thousand calls/s in parentheses.

| Event | cc5e1e73 | First candidate | cc5e1e73 again | 2abcebf5 |
|---|---|---|---|---|
| `automatic-split` at 65% | 4,676 (37); 223 (39); 9,603 (41) | **23,107** (48); 0 (42); 0 (42) | 19,049 (42); 99,064 (46); 0 (41) | 0 (45); **46,927** (58); **123,495** (56) |
| At 75% | 53,548 (45); 89,020 (47); 87,510 (49) | 0 (45); 3,385 (46); 0 (44) | 168 (43); 182,847 (60); 19,352 (44) | 7,310 (55); 823 (54); **504,420** (78) |
| Its first handoff, s | 13 to 14 | 26 to 34 | 12 to 16 | 15 to 45 |
| `split` at 120%: first handoff, s | 14.0; 14.0; 14.2 | 13.4; 12.0; 13.1 | 16.3; 14.0; 14.1 | **27.1**; 13.3; 14.1 |
| Failed calls from 5 s after it | 6,744; 14,738; 20,288 | 18,736; 10,835; 2,527 | 1,830; 14,820; 6,922 | **171,619**; 10,206; 27,847 |

**The requirement of no failure at 65% is missed,** and so is the relief in 10 s without later failures. By offered rate, the split is better: up to 45,500 calls/s, none of five runs of the candidates failed a call,
against seven of eight before. But the saturation rates of 2abcebf5 were 69,000 to 104,000 calls/s, against 58,000 to 81,000, and no control run shows whether the cell carries 65% of them for 40 s.
On reserved cores, cc5e1e73 carried 36,000 calls/s without a split, and 4ee6987a's rules 52,000.

The period of 10 s has no gain of its own on record. It may have caused the relief after 27 s, whose logs were not kept. It is 4 s again, after [a comparison at equal rates](#equal-offered-rates).

The ramp failed no call in two runs on reserved cores. The balancer's moves, one run each there, at 70%:

| `automatic-move` | cc5e1e73 | With the changes |
|---|---|---|
| 32 buckets with 500,000 objects | 0 (33) | 0 (32) |
| With 4 million objects | 149,483 (59) | 11,929 (38); the balancer also split a bucket |

So the move of a whole bucket from a busy 1-core cell fails calls too.

## What remains

- Near the lasting capacity, the journal alone exceeds the headroom (`split-near-saturation`). A split that yields also takes longer, and chases the garbage of the writes meanwhile:
  the boundaries took 36 s at 78%. Journaling only below the copy's cursor would need that cursor in the replicated state.
- In one run, the leadership moved twice during the copy, for a delay of under 30 ms on a shared disk. Calls failed from about the second transfer on.
- A source that a handoff has relieved keeps the share of an overload for the remaining parts. Ending that had no gain; see below.

## Equal offered rates

These runs had ten reserved cores of a busy machine, and a disk shared with a test suite. The nodes are 9da1309e with each change. The two periods alternated, and the runs of 3acca831 followed.
The benchmark also logged the time of its failures, and most runs shortened its unrelated row `steady`.

`split -hot-cell-rate 65000`, which was 81 to 116% of each run's saturation rate over 6 s. All of them overloaded the cell during the split:

| | Period of 10 s | **4 s, kept** | 4 s, and each handoff restarts the detection (3acca831) |
|---|---|---|---|
| First handoff, s | 19.1; 29.4; 21.1 | 16.1; 12.6; 31.4 | 26.1; 19.1; 15.0 |
| Last handoff, s | 32.7; 36.2; 26.7 | 20.6; 18.0; 41.6 | 54.7; 30.3; 26.2 |
| Last second with a failure | 30; 36; 29 | 22; 18; 37 | 35; 28; 28 |
| All failed calls | 310,425; 465,709; 187,543 | 220,044; 197,888; 409,924 | 211,179; 249,247; 255,702 |
| From 5 s after the first handoff | 10,956; 4,231; 5,133 | 21; 1,440; 1,729 | 1,486; 1,585; 2,504 |
| From the second of the last handoff | 0; 0; 5,133 | 639; 0; 0 | 0; 0; 491 |
| Last failure after that handoff, by the logs, s | None; 0.1; 2.3 | Under 1.5; 0.4; none | None; none; 1.3 |
| Transfers of a slow leader during the copies | 1; 2; 0 | 0; 0; 2 | 1; 0; 0 |

The benchmark polls the map, so it sees a handoff late and missed the failures of 0.1 and 0.4 s.

- **The period has no clear effect.** Its medians favour 4 s, but the ranges overlap. `automatic-split -hot-cell-rate 48000` failed 85,884 calls with 4 s and 93,392 with 10 s, in one run each.
- **The period was a wrong guess for the relief after 27 s.** Both values had one of about 30 s. In each, the leadership moved twice during the first copy, for a delay of 25 to 42 ms with
  log syncs of 12 to 24 ms. That cost about 9 s. Each new leader detects the overload anew, and copied all started moves at once. The rule for slow leaders was not changed.
- **Calls still fail after the last handoff, for up to 2.3 s,** and none in the 15 s after that. They are the backlog of the overload. A client refuses new calls for the source while its oldest queued
  call has waited half of its timeout. In the worst run, the source's own queue stayed at 0.3 to 0.5 s for 3 s. By reading, a client also keeps the calls of a moved part in the source's queue. Forwarding them was not tried.
- **Restarting the detection was removed.** The later parts yielded and took 5 to 24 s instead of usually 2 to 3 s, and no fewer calls failed.

### The saturation rate over 30 s

`-sustained-duration 30s` measured 61,120 calls/s, directly after 57,636 over 6 s. So in this one run the short measurement did not overstate the rate of a closed loop. It varied from 48,531 to 80,413
between runs. 65% of the sustained rate is 39,728 calls/s. One run each:

| Event at 39,728 calls/s | Saturation before it | Share of the rate over 6 s | Failed calls | First handoff, s |
|---|---|---|---|---|
| `automatic-split`, period of 10 s | 6 s and 30 s | 69% | **285,709** | 40 |
| `no-split` | 6 s | 53% | 0 | |
| `automatic-split`, 3acca831 | 6 s | 50% | 0 | 33 |
| `automatic-split`, period of 4 s | 6 s | 67% | 0 | 26 |

The first run's split had the garbage of four times as many writes, and took 31 s until its first copy. Its log syncs took up to 96 ms. The two causes were not separated, and the control had neither.
**The requirement of no failure at 65% is missed by both definitions.**
