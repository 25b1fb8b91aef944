# Restarting a node, and its background cost

> **Superseded in part:** the rate of rebuilds, by [snapshot-files](snapshot-files.md); the rule for full disks, by [disk-faults](disk-faults.md).

Unless stated otherwise, figures are from an otherwise idle 32-core EPYC machine, with all nodes on loopback and TLS on.

## Order of work after a restart

Replays run in cell order on every node, concurrently with the witness check. Counted at the file system interface, a node with
8 nearly empty replicas issues 86 syncs until all of its cells are healthy, and 3 per second when idle, of which one is the generation.

Compactions were first released as soon as every replica knew a leader. After a power loss on real machines, they then wrote
20 to 130 MB/s per node while cold reads needed the disk for 15 to 25 s. They then waited another 20 s, and now wait until the tables
have been read once ([storage.md](storage.md#cold-start)). The gain of waiting has not been measured by itself.

The witness wait was 2 s whenever any witness was silent, so every restart during an outage of the control cell paid it. It now ends
250 ms after the last peer has answered.

## A stall that looked like the disk

Writes paused for 0.6 to 0.7 s in most runs with a SIGTERM. The first guess was writeback from flushes, but the pause remained on
tmpfs. The second was the shutdown's own leadership transfer, but that takes 1 to 4 ms. The cause was leader balancing: the node fenced
the control epoch with a descriptor entry and then transferred at once. The Raft library ignores the order to campaign while such an
entry is unapplied, and the leader refuses proposals until the transfer times out. A transfer now commits nothing, and a follower
repeats an ignored order.

| Longest wait of a write probe around a SIGTERM, 3,000 calls/s, busy machine | Runs |
|---|---|
| Before | 692, 606, 661 ms; with the data set of the next row 10, 575, 12 ms |
| After | 8, 14, 23 ms |

## Idle cost

`go test ./test/recovery -run xxx -bench IdleRegion -benchtime 1x`, 128 cells, single runs, in percent of a core:

| Nodes | Median data node | Control follower | Control leader | `status` |
|---|---|---|---|---|
| 48 | 2.8 | 1.9 | 5.7 | 8 ms |
| 400 | 0.9 | 7.6 | 14.0 | 25 ms |
| 1,000 | 0.9 | 14.0 | 21.8 | 47 ms |

Every node called one control node per second as a witness. The region now makes at most 200 such calls per second. With that
limit, one run of 400 nodes on a busy machine measured 4.5% for a control follower and 10.3% for the leader.

## Rebuild

`BenchmarkWipedNode` rebuilds 8 replicas with 4 million objects in 25 s. That matches the default snapshot rate of 32 MiB/s at about
200 uncompressed bytes per object. The default is low so that a rebuild fits beside the logs on a disk capped at 50 MiB/s.

## Full disk

Refusing writes while any voter is within its reserve protects that voter. It first also applied to a voter that had run out of space
entirely and stopped, which turned one failed node into a write outage of all its cells. Only running voters count now.

## Who leads after a power loss

On `small`, one node refused calls for six of its eight cells after a power loss, and calls failed for 12 s. A voter that last voted for
another now waits 1.5 s before its first campaign, so the previous, balanced leaders return. In the next run every node led two or three
cells, all within 2.9 s of the restart, and only calls that began during the outage failed. That run also admitted the election's backlog
([admission.md](admission.md)). The price is 1.5 s when the previous leader stays down or has the shortest log.

## The first seconds under load

**Problem.** After a restart of all nodes of `dense`, one run failed 49 calls, with a GET p99 of 226 ms, a PUT p99 of 667 ms, and
208 µs per call instead of 165. 4b33124 failed none ([real-machine-runs](real-machine-runs.md)).

**The regression did not reproduce on one machine,** where 4b33124 was mostly worse. The search found one defect, which fits
that run but is not proven to have caused it.

**The defect.** A restarted node of `dense` populates 1.1 GB of [heap reserve](storage-cpu.md#preparing-in-idle-time), which 4b33124
did not. Its pacer yielded only when no Go processor was idle. With one core that is always so, but with four it is rare, and the
work took most of a core while calls queued for a second. At 20 µs per page it is 5.5 s of CPU, and that run had 5.4 s per node
more than a warm one. That sum also includes the cost of cold caches.

**Decision.** The reserve and the preload of metadata yield whenever the event loop is busy, as they already did on one core.
Their parts of the gain were not separated. Flushes and compactions still use an idle processor.

### Method

Three nodes with `GOMAXPROCS=4` and 5 GiB of cache shared seven cores, like virtual machines on a busy host. Each had 8 replicas and
12.5 million objects. Every run started them from the same files, left by a SIGKILL under load. After 5 s, 384 clients with TLS offered
`standard` at 18,750 calls/s for 8 s, without a warm-up. Builds alternated. Other work loaded the machine, and **nearly all of these
runs are void for send lag**, typically with a p99 of 20 to 150 ms. Only CPU time and large differences count.

Here the first touch of a page took 11 µs once, and 2 µs from then on, even after allocating 10 GiB. So a patch to all builds added
20 µs: a `perf_event_open` counter with `sigtrap` signalled every eighth page fault, and the handler spun. Populated pages were
charged by `mincore`. Another patch slept after each miss of the page cache. The reproduction needs the first patch, so it is not
kept as a benchmark.

| 20 µs per page: median (range) | Runs | Failed calls | GET p99, ms | PUT p99, ms | µs per call |
|---|---|---|---|---|---|
| 4b33124 | 5 | 0, 13, 453, 584, 0 | 2,085 (1,514–3,174) | 2,930 (1,925–failed) | 325 (320–335) |
| 101d82f | 11 | 0 | 231 (60–1,078) | 504 (175–1,674) | 305 (276–327) |
| **Yielding to the loop** | 11 | 0 | 82 (49–752) | 352 (82–1,343) | 256 (237–287) |

The change lowered the CPU time in all 11 pairs, the GET p99 in 8, and the PUT p99 in only 6. It defers the work: over 40 s, a
call took 236, 238 and 240 µs against 248, 236 and 224. With the load 3 s after the start, the p99 showed no clear gain.
`cpu-per-call` with 3 nodes gave 155, 150 and 164 µs against 164, 147 and 152.

### Other conditions

| GET p99, ms | 4b33124 | 101d82f | Yielding to the loop |
|---|---|---|---|
| No added cost | 152, 124, 90 | 189, 87, 78 | 87, 59, 66 |
| 20 µs per page, load after 3 s | 2,305, 2,170, 1,576 | 345, 104, 1,144 | 168, 74, 306 |
| The same, with three cores per node that only the generator shares | 2,447, failed, 2,447 | 185, 396, 722 | 783, 848, 250 |
| Empty page cache, 0.3 ms per read, load after 3 s | 161, 325, 92 | **525, 484, 641** | **737, 189, 737** |
| The same again, for 3 s | 312, 1,215, 1,015, 798 | | 465, 1,576, 149, 475 |
| Empty page cache, 2 ms per read, load after 3 s | 1,215, 1,850, 1,608 | 815, 1,265, 1,100 | **1,398, 1,316, 1,398** |
| One core per node, 20 µs per page, `skewed-13000` at 6,000 calls/s after 8 s; not void | 222, 430, 628 | 14, 8, 21 | 8, 9, 36 |

The first series at 0.3 ms looked like the regression, and its repetition did not. At 2 ms the change was worse in all three pairs,
two of which had a send lag of over 350 ms. It may cost something there, because the metadata is preloaded later.

### Options and wrong guesses

| Variant, with 20 µs per page | GET p99, ms | 101d82f in the same series | Verdict |
|---|---|---|---|
| No reserve | 900, 1,168, 1,316, 848 | 641, 205, 152, 164 | What is populated before the load helps most |
| Time slices four times as long | 266, 1,036, 282, 848 | The same | Admission's share of the loop is not the limit |
| Sleep for 20 ms when the loop is busy | 300, 36, 60 | 504, 152, 616 | As good as the next, with one more constant |
| Sleep for 1 ms (chosen) | 49, 55, 64 | The same | |
| First memtables sized for 8 stores instead of 25 | 956, 798, 514 | The same | No gain |

- From the same files, a node wrote about 70 to 200 MB of tables in its first 13 s, and 4b33124 under 15. The last variant lowered
  that to 50. In eight consecutive restarts under load, one run wrote 353 MB and the others 8 to 100, so a single run after a
  restart can meet the compactions of most stores.
- Using all Bloom filters from the start gave 231, 250, 438 and 568 ms in the second series at 0.3 ms, which is within its range.
- Cold reads are not serialized per cell: a batch posts the next one before it runs, and a leader prefetches the rows of writes there.
- Nothing here explains the failures of `skewed`, and the change does not affect nodes of one core.

## 128 cells with full logs on throttled disks

**Case:** J29.

A reader of the code suspected that a restart exceeds 90 s, because opening a log verifies all of it and a log retains up to 1 GiB. `raftlog.Trim` runs first,
and keeps 16 flushed segments of 4 MiB. That was checked on one busy machine:

- 18 data nodes with `GOMAXPROCS=1` and all clients shared four cores. Each node had its own ext4 loop device, which a `blkio` group limited to 50 MiB/s and 500 IOPS in each direction.
  That limit does not cover the kernel's writeback.
- One rack was down while the 21 cells of one node received large records. That node then had 1,271 MiB of logs, 33 to 73 MiB each, and 451 MiB of stores. Its peers had one
  to three such logs, and the other cells only a share of 300,000 objects.
- Under 1,000 calls/s of `standard`, every node got SIGKILL, and its file system was remounted to empty its cache. The rack and the control cell stayed down.

| Seconds from the start until a cell acknowledged a PUT | Run 1 | Run 2 |
|---|---|---|
| Median of 128 cells | 4.6 | 5.1 |
| Last cell, on the node with the full logs | 24.4 | 26.4 |

The last cell waits for its node to read the logs at the disk's limit. The second run's generator reported no wrong answer, and was void for latency because of
its send lag. Stores that exceed memory, a load near capacity and the loss of unsynced writes were not covered.

### More data and more load

A later developer repeated that with 36 million objects and budgets of 256 MiB, so each node had two to four times its budget in tables. [earlier-figures](earlier-figures.md#restart-under-load)
has the method and the results. The 12 running nodes shared 12 cores with other work. With warm caches and unlimited disks, a closed loop had reached 80,000 calls/s on 8 cores.
The cells of two nodes received about 56 MB of large records each while the third rack was down. A log that outgrew its retention of 64 MiB was truncated, so a few were short
in each run. The page cache was not limited, and the disk limit again omitted writeback.

Two first runs were discarded: a remount had not emptied the page cache of every node, as their bytes read showed. The later ones evicted each file with `POSIX_FADV_DONTNEED`, and
each node then read 0.5 to 1.4 GiB. No answer was wrong.

No defect of the restart was found. Calls to cells that already serve compete with the replay, which took 33 to 47 s on the nodes with full logs instead of 24. The cells of
those nodes then had leaders. The rest of the time is overload: at 40,000 calls/s a node gets 3,300 per second, most of which need one of its 500 reads, and a PUT waits among them.
That run missed the 90 s by 0.4 s. Reading all tables ahead would shorten it here only because this machine's page cache holds them, so it was not built.
