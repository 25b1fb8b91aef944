# What limits a saturated cell

**Problem.** With quorum reads, one cell served 2.38 times the rate of batched etcd, and 4b33124 2.42 times. The target is 4.
[etcd-comparison](etcd-comparison.md) has the benchmark. *Idle* means a fresh 32-core AMD EPYC VM, and *busy* a shared one, on
which a call takes twice the CPU.

## Roofline

At 68,000 calls/s for etcd, the target is 272,000 calls/s: 22 µs per call on six fully used cores, or 18 µs at the 4.9 cores
that the nodes use. A call takes 28 µs. These are shares of the three nodes' CPU, from one *busy* profile:

| Part | Share | Limit |
|---|---|---|
| Insertion into Pebble's memtable | 15% | Dependent cache misses, for 2.7 keys per mutation on three replicas |
| Updating the caches and the memtable filter | 5% | Cache misses |
| Flushes and compactions | 10% | |
| GET | 13% | Half is lookups that miss the row cache |
| LIST | 12% | 100 objects per page |
| Reading the old version, and evaluation | 9% | A lookup for each new key |
| Sockets and TLS | 8% | |
| Decoding, admission and replies | 9% | |
| The rest: Raft, the log, barriers, Go's scheduler | 19% | Go's collector takes under 1% |

Even free storage writes, the first three rows, would leave 20 µs. The target therefore needs another storage engine and more.
An estimated three fifths of the written keys are bucket records, garbage records and releases, so a new stored format could save about a tenth.

## Method

Alternating runs differ by 10%, which hid every gain. One build therefore switched its variant every 200 ms in all processes,
and the first 35 ms of each interval were discarded. Sixteen combinations in a Hadamard design gave each switch half of the
intervals, so the figures are main effects, with a standard error of about 0.5 *idle* (944 intervals) and 0.9 *busy* (640).
This cannot measure a lasting effect, as on a cache's contents.

| Change, in % | Rate, *idle* | CPU per call | Rate, *busy* | CPU per call | Kept |
|---|---|---|---|---|---|
| A pending bucket record affects no read | +3.0 | −3.4 | +5.7 | −4.6 | In the form below |
| Prefetch the row cache for a batch of writes | +1.0 | −1.9 | +2.7 | −3.0 | Yes |
| The client counts a mutation in flight as eight reads | +1.3 | −0.8 | +2.6 | −1.6 | Yes. Three smaller sets gave rates of +1.0, −0.9 and +0.8 |
| Sort each applied batch, and drop overwritten keys | −0.2 | +0.4 | +1.9 | −2.1 | No, for the third time |
| A follower executes a LIST only after it has applied the barrier | +0.8 | −2.6 | −0.6 | −0.5 | No: it would need a leader |
| A second entry in flight needs 128 commands instead of 16 | +0.6 | −2.0 | −0.3 | +0.8 | No: loopback does not show its cost |
| Two read rounds in flight on a follower | −0.2 | +1.0 | −1.2 | +2.5 | No |
| Write to peers at once, not after the queued tasks | +0.6 | +1.3 | +0.9 | +0.1 | No |
| Three tasks of the state machine per turn, and entries of 512 | −0.6 | +0.6 | +0.2 | −1.6 | No |

Single switches, with a standard error of about 1.3:

| Change | Rate | CPU per call |
|---|---|---|
| The leader gets almost no reads, *idle* | −1.7 | +2.2 |
| The loop adds a goroutine at once, also to poll, *idle* | −0.2 | +5.4 |
| Poll every 100 µs, *idle* | −2.2 | +3.1 |
| No frame window, *idle* | −1.5 | +2.9 |
| A follower asks only the leader for a barrier, *busy* | −3.9 | +1.4 |

**Wrong guesses.** Uneven reads barely limit the rate: the nodes use 1.5 to 1.7 cores each, and evening that out gains 1%.
Nor does the client: 9% of the calls in flight wait there, 35% for a follower's barrier and 30% for their commit. Two read
rounds seemed to gain 2% as a single switch, which the larger set did not confirm.

## Absent keys

A GET of an absent key reads the bucket record, whose counters every mutation rewrites. In a bucket with writes, it was therefore
usually affected, waited for a commit and was executed twice. It now depends on the record's header, which a pending write must
change to affect it, and on the key's delete marker. The switch above ignored the record for all reads, so it bounds the gain.

A separate key that only bucket operations write would be simpler to check. But an older leader does not write it, and the
comparison of values holds for any writer.

A pending entry's keys are now sorted per keyspace, at the first search there. `BenchmarkWriteSet` fell from 68, 80 and 74 µs to
47, 55 and 52, *busy*, before the values were added. That is under 1% of a call.

## Separate builds

Three clusters ran at once on ten cores each, for 24 runs of 2 s per variant. The host was overloaded in the first third, so
rates have a standard error of 4%.

| Variant | Mean, thousand calls/s | Median µs per call | Not kept, because |
|---|---|---|---|
| Unchanged | 124 | 37.3 | |
| A B+tree memtable of our own in front of Pebble | 129 | 33.5 | It adds 700 lines that duplicate the core of a maintained library |
| Huge pages for all large mappings | 122 | 35.1 | It gains no rate, and GET's p99 rose from 15 to 18 ms |
| Profile-guided optimization | 122 | 36.8 | It gains nothing |
| The key's hash chooses the replica of a read | 127 | 36.3 | All clients of one hot key would choose the same replica |

## Views during a write

A view that opened during `Apply` read its version from Pebble, and missed the row cache for the keys of that batch. That was 2.5%
of a *busy* profile. Since 96428da, the writer keeps the previous version open for such views.

## Result

Three alternating runs of `make bench-etcd ARGS='-objects 200000 -warmup 1s -duration 4s'`, *idle*, give these medians and ranges
of nine rounds. b5269c4 has neither the weight of mutations nor 96428da.

| | 4b33124 | b5269c4 | 4b33124, second set | 85fadcd |
|---|---|---|---|---|
| One cell, thousand calls/s | 152 (130–157) | 151 (141–178) | 151 (134–160) | 153 (137–158) |
| … µs of CPU per call | 31.9 (30.2–37.1) | 31.5 (25.9–35.1) | 32.5 (30.8–36.7) | 31.3 (30.2–36.6) |
| Batched etcd, thousand calls/s | 63 (48–67) | 66 (51–75) | 61 (48–71) | 63 (56–69) |
| Ratio of the medians | 2.43 | 2.27 | 2.47 | 2.42 |

The cell's rates are equal within the noise, and the ratios differ by etcd's noise. **The gains above, about 5% in all, do not
show here.** A build without the first two had even served 168 (151–178) against 153 (130–176), without etcd's rounds in between.
That is not explained. One suspect is the pacing of frames to a hot replica, which came in between: forced on, it cost 2 to 4%
of the rate, *busy*. Whether a replica becomes hot in these runs was not checked.

In the first set, `benchmarks/cpu-per-call` with the nodes on 12 cores gave 132, 136 and 133 µs, and b5bbf82 224, 219 and 205.
