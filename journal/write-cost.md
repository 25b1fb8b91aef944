# The cost of a write

**Problem.** With batching clients a cell served 0.9 times the rate of PostgreSQL. Writes are a quarter of the calls, but three replicas
pay for each. The aim was to halve a write's CPU time, and to bring its disk bytes in a full cell from 19,000 to 4,000.
**Neither is met:** they fell to 0.8 and to about 6,000. Compactions were the largest part of both, and most of this entry reduces them.

## Method

| Label | Meaning |
|---|---|
| Profile | `bench-cpu-per-call -nodes 3 -cores 1 -replicas-per-node 1 -rate-per-node 0 -clients 4 -tls=false -objects 1000000`, on reserved cores of an overloaded 32-core VM. Shares are of all three nodes |
| Saturated replay | One store on a tmpfs applies the recorded effects of 4 million writes to 1 million objects, in entries of 125, without a collector |
| Full replay | The same for 12 million single writes to 49 million objects, among 25 stores, with retry results and a collector after one hour. Figures are of the last 5 million |
| Small replay | The full replay with every size divided by 8, and a third longer |

The effects come from the product's evaluator and workload. Compactions finish after each flush. Bytes are those that Pebble reports for tables,
per write and replica. Each figure is one run. CPU times on that machine varied by a third, so **trust the bytes**. The saturated replay has few large
compactions, so its bytes depend on where it ends, probably by a tenth.

## Profile and roofline

With only writes, a write cost the three nodes 118 µs there, and at best 56 on an idle VM. In a preload by PUT, the leader took 42 µs and each follower 10.

| Stage, at a925eb3c | Paid by | Share with only writes, % | In the standard mix, % | Roofline, µs per write (estimate) |
|---|---|---|---|---|
| Compaction | Each replica | 18.6 | 5.9 | 3: one more pass over 250 bytes |
| Flush, with its sort | Each replica | 15.5 | 5.8 | 3: one pass, at 500 MB/s of compression |
| Prefetch: the fingerprint, and the lookup of the old version | Leader | 13.2 | 4.2 | 1.5: about ten cache misses of 150 ns |
| Evaluation | Leader | 11.1 | 5.8 | 1: two lookups and the table of retries |
| Apply | Each replica | 8.8 | 7.4 | 2.5: about six overlapped misses |
| A follower's check of reads against pending writes | Followers | 0 | 3.0 | 0 |
| Decoding, replies, Raft, the log and sockets | | 33 | Shared with reads | 4 |

That is a roofline of about 15 µs. A dependent load that missed the caches took up to 650 ns on this VM, and such loads are most of the distance to it.

| Effects of a write in a full cell | Keys | Bytes | Table bytes, a925eb3c | Now |
|---|---|---|---|---|
| Object and history | 1.15 | 160 | 1,460 | 1,174 |
| Release | 0.98 | 105 | 567 | 430 |
| Garbage chunk and delivery | 1.96 | 138 | 273 | 236 |
| Bucket record | 1.59 | 181 | 215 | 173 |
| Retry result and head | 2 | 115 | 33 | 30 |
| **Total**, with the collector's deletions | 7.7 | 699 | **2,564** | **2,058** |

So the settings of [memtable](memtable.md#compactions) are confirmed: 6d4c551 wrote 13,480. The last level had only begun to receive data, and the last five
periods of 500,000 writes averaged 2,752 and 2,229. With the [log's](log-journal.md) 3,800 bytes at 4,000 calls/s per node, **a write takes about 6,000**. At 1,300 calls/s
the log takes 5,200, and the sum is 7,400.

## Fewer compactions

Each compaction of L0 rewrites the base level, so the cost follows the number of flushes.

| Saturated replay | Bytes | µs | Kept |
|---|---|---|---|
| Memtables of 48 MiB | 910 | 21.6 | |
| **128 MiB** | 580 | 14.2 | Yes. A store replays up to 76 MiB instead of 28, within the same 128 MiB per node |
| 48 MiB, retry results in tables of their own | 834 | 17.5 | No; see below |
| The same with 128 MiB | 502 | 11.4 | No. Those tables hardly overlap, so at a low rate hundreds would probably stay in L0 |
| The last two with a base level of 40% | 887; 568 | 23.9; 13.4 | No |
| 48 MiB with those tables, and L0 compacted at a depth of 8 | 641 | 17.5 | No: a LIST pays about 8 µs per sorted run |
| Among 24 idle stores, with an equal share of the node's 128 MiB | 1,547 | 39.0 | |
| **The same with a share by writes** | 558 | 13.6 | Yes |

The last change matters most in a real region, where a hot cell shares its node.

| How a hot store gets more | Weakness |
|---|---|
| Double the node's limit | 2,018 bytes instead of 2,621 in the small replay, but replays already take 33 to 47 s on slow disks |
| Borrow what the others have not used | Raises the average replay of an evenly loaded node |
| A limit in proportion to recent writes | Stores that are hot in turn add up to more than the node's limit |
| **Flush when the node has applied 120 MiB since the store's last flush** | Chosen. All unflushed effects are then among the node's last 120 MiB, plus 8 MiB that idle stores may keep. It is checked at each entry, so a replica that gets none keeps what it has |

In a model of 25 stores with even and uneven writes, flushes average 4.35 to 4.42 MiB against 4.48 before, and the node holds 54 MiB on average.

| Small replay | Bytes | Sorted runs | Kept |
|---|---|---|---|
| L0 compacted at a depth of 4 | 2,621 | 5.4 | In small stores |
| **At 8** | 2,167 | 7.7 | From 32 times the base level on. That saves an estimated 7 µs of compactions per call, and adds 1 to LISTs |
| At 8, with twice the base level | 2,198 | 7.8 | No |
| The same with a ratio of 16 between levels | 3,063 | 6.7 | No |
| At 8, without compactions of three levels | 2,384 | 8.6 | No |
| At 12; with three times the base level | 2,455; 2,718 | 11.6; 9.8 | No. **Wrong guess:** that deeper is always cheaper |
| Tables of a quarter of the size | 2,810 | 5.2 | No |
| At 8, without compactions for the density of tombstones | 2,023; 1,827 in the full replay | 7.6 | No. It saves on releases, but the setting also covers objects, whose space would then stay in use after a mass deletion |

## Fewer cache misses

| Change | Share of the standard mix before, % | After |
|---|---|---|
| A scan is checked against pending writes by prefixes of 16 bytes, instead of decoding each write | 3.3 | 1.3 |
| The memtable sorts by digits of 4 bytes, and lists its keys in arrays. Building the flush's batch | 2.9 | 2.1. It was 3.4 while one pass lacked a prefetch |
| Sorting and merging for scans, which a larger memtable makes dearer | 1.8 | **2.1** |

A fresh page cost 2.5 to 3 µs, or 2.2 when populated in steps of 64 KiB. Huge pages cost 0.5 µs per 4 KiB if the host backed them, and 10 if not.
Populating the arena on the event loop therefore gained nothing (1.1% before and after), and 913246ce removed it again. The index is populated on another goroutine.

## Not changed: the encoding

Dropping one kind of record from the saturated replay bounds what any new encoding of it can save in the store.

| Dropped | Bytes | µs | Why it stays |
|---|---|---|---|
| Nothing | 580 | 14.2 | |
| Releases | 415 | 10.4 | A collector must find the newest release of a key's location. Indexing only repeated releases needs this index to recognize them, and building it when the collector fetches only postpones the work |
| Garbage chunks | 399 | 12.2 | They order the same items by time. Both need the object key, because a split divides them by it |
| Retry results | 357 | 12.7 | 40 of their 75 bytes are hashes, and a page already has one key for a whole entry |
| Bucket records | 514 | 14.2 | They are overwritten in the memtable |

Each bound is at most 3 µs per call, for removing a record that cannot be removed. Evaluation is flat: its largest parts are the two lookups in the row
cache (1.0% of the mix), allocation (0.9%), the fingerprint (0.8%) and the table of retries (0.7%). No new format was therefore built.

## Result

a925eb3c against a925eb3c with only these changes, in three alternating pairs on an idle 32-core VM, for 30 s with only writes and 28 s with the standard mix.
**Its host was not idle:** the unchanged clients' CPU time per call varied twofold.

| | a925eb3c | With the changes |
|---|---|---|
| Only writes: node µs per write | 92.0, 82.3, 55.9 | 43.7, 44.3, 43.6 |
| Client µs | 32.3, 28.7, 15.5 | 14.5, 14.5, 14.7 |
| Standard mix: node µs per call | 56.4, 28.5, 26.1 | 35.7, 37.7, 42.1 |
| Client µs | 50.9, 25.5, 29.0 | 36.9, 37.1, 40.7 |

Only the third run of writes has comparable clients, and gives **0.78**. The medians of the mix are worse, at 1.32, as are the clients', at 1.28,
so these runs show neither a gain nor a loss for it.

The same two builds then ran **at the same time** on five reserved cores each of the overloaded VM, and again with the cores exchanged:

| Node µs per call | a925eb3c | With the changes | Ratio | Client µs, before and after |
|---|---|---|---|---|
| Standard mix, 30 s | 52.1, 54.5 | 45.9, 44.6 | **0.85** | 24.8, 25.8; 24.3, 24.1 |
| Only writes, 25 s | 93.9, 94.9 | 74.2, 77.4 | **0.80** | 18.3, 19.7; 17.9, 17.3 |

Runs of that length favor the larger memtable: compactions fell from 6.6 to 1.1% of the mix, where the saturated replay saves about half of them.

## The preload did not become slower

[memtable](memtable.md) left a slower preload by PUT unexplained. 4a5287f7 does not compile, so its ancestor b2b3c19a was used. For 500,000 objects on ten reserved cores:

| Nodes | Client | Seconds | CPU seconds of the leader |
|---|---|---|---|
| b2b3c19a | b2b3c19a | 11.0, 11.1 | 22.4, 22.4 |
| b2b3c19a | ba10847e | 11.8 | 23.6 |
| ba10847e | b2b3c19a | 9.8 | 21.3 |
| ba10847e | ba10847e | 9.8, 9.6 | 20.6, 20.6 |
| a925eb3c | a925eb3c | 9.7 | 20.9 |

The limit is the leader's one task that evaluates, applies and replies, which was busy for 80% of the time.

## What remains

| Gap | Cause | Lead |
|---|---|---|
| Disk bytes | The journal writes 4 KiB per commit, which alone exceeds three quarters of the target. An object passes through four levels of tables | Tiered compaction, which Pebble lacks |
| Flush | A third is page faults of the batch that Pebble needs | Writing the tables directly, at most 2% of the mix |
| Apply | Misses in the row cache, and the page faults of each new memtable | Reusing a memtable's pages, about 1% |
