# The Raft log's files and syncs

**Problem.** Every write waits for a sync, and at a few hundred writes per second and cell almost nothing batches. In a profile
of a node at 9,000 calls/s on 8 cells, writing the log took 31% of the process's CPU, and Go's monitor thread, which polls while a
goroutine is in a system call, another 16%. The log must also tell a torn write, which is discarded, from corruption, which is not.

## Format

Everything between two syncs is one record, so at most one record can be torn, and a valid record behind an invalid one proves
corruption. Records start with a salt that is drawn for each use of a file, so a recycled file needs no erasing. After each sync an
unsynced empty record, the seal, gives the last record a successor.

The test that cuts the power between every two file operations found one bug. A torn record that `Open` had discarded came back after
a second crash, because the next record supplied identical bytes for its missing block. `Open` now overwrites it with a seal.

## Cost of a sync

`BenchmarkSync`, one 400-byte entry per sync, three alternating runs on a shared virtual machine with ext4:

| Variant | µs per sync | Process CPU µs | Dirty KiB accounted per sync |
|---|---|---|---|
| Growing file | 331–393 | 209–234 | 4 |
| Zero-filled or recycled segments (chosen) | 181–218 | 109–139 | 5 |
| The same without the seal | 156–227 | 103–127 | 5 |
| Zeros written 1 MiB at a time instead of 4 KiB | 181–208 | 114–135 | 872 |

I expected the last variant to be slower, because Linux then caches the file in large folios. It only inflates the accounting.

## Asynchronous syncs: a gain that was not one

A throw-away program with 8 logs and about 2,000 syncs/s measured process CPU per sync, of which 85 µs is waking up. The machine was busy.

| `pwrite` + `fdatasync` | `O_DIRECT` + `O_DSYNC` | io_uring | io_uring + `O_DIRECT` | Linux AIO `fdatasync` |
|---|---|---|---|---|
| 312–341 µs | 330–368 | 305–311 | 213–229 | 167–201 |

AIO went into the product as commit 238817e. Three nodes of 2 cores, 8 cells, 9,000 calls/s, on a machine that ran nothing else
but whose host was busy:

| Variant | Process CPU µs per call | Non-idle time of the six cores, µs per call |
|---|---|---|
| Blocking | 245, 268, 274 | 305, 312, 325 |
| AIO | 193, 217, 230 | 314, 324, 335 |
| Blocking, `GOMAXPROCS=4` | 274, 295, 301 | 300, 335, 343 |

AIO lowers the figure that `cellindex bench` reports by a fifth and frees no CPU: the work moves to kernel threads. It was removed.
What helps is fewer syncs; see [replication-messages.md](replication-messages.md).

Not built: one log shared by a node's replicas. It would batch syncs across cells, and make one corrupt file a fault of all of them.

## Direct, asynchronous writes: a gain after all

The test above asked the wrong question. AIO frees no CPU, but it frees Go's processors. An execution trace of a busy 4-core
virtual machine showed 11 s of `fdatasync` in 5 s, and 13 runnable readers on average: a sync took 4 ms there, and the monitor thread
was too starved to hand the processors on. `small` with 32 clients, switched at run time, two alternating rounds:

| Variant | GET p50 / p99 ms | PUT p50 / p99 ms |
|---|---|---|
| `pwrite` + `fdatasync` | 9.9 / 44, 7.6 / 41 | 20.7 / 74, 13.4 / 71 |
| The same with `GOMAXPROCS=10` | 5.6 / 36, 6.9 / 33 | 12.6 / 63, 12.9 / 60 |
| AIO `fdatasync` | 7.1 / 37, 5.8 / 35 | 15.9 / 65, 12.9 / 61 |
| AIO write with `O_DIRECT` and `O_DSYNC` (chosen) | 6.1 / 28, 5.1 / 28 | 12.6 / 50, 11.6 / 47 |
| The same with `GOMAXPROCS=2` | 7.8 / 48, 6.3 / 33 | 16.8 / 82, 14.1 / 58 |

The seal needed the page cache, so a separate unsynced marker file replaces it, with the same guarantee. The price: the kernel
closes the sockets of a killed process after about 110 ms instead of 31, probably because it first destroys the AIO contexts.
Simulated disks use the buffered path, so only real power losses test the direct one.

## A torn rewrite of the last block

**Problem.** Each sync rewrote the 4 KiB block at the end of the log. A disk may destroy the block that it is writing when power fails.
A test that zeroed that block, and dropped the unsynced marker, lost every synced entry in it without an error. The simulated disk keeps
either the old or the new content of a block, so no earlier test could see this.

| Option | Cost | Decision |
|---|---|---|
| Detect the damage and rebuild the replica | A power loss can tear a majority's logs at once | Rejected |
| Sync the marker | A second write per sync, and it only detects | Rejected |
| Pad every record to a block | 10 times the log for 400-byte entries, to zero, retain and replay | Rejected |
| Keep the incomplete block in two slots in turn, and write each block once | 12 KiB per segment, and padding: under 20% with headers at 400 bytes, up to 100% at 2 KiB | Chosen |

Only the last was built. It still takes one write per sync. `BenchmarkSync`, three alternating runs of 8,000 syncs on a busy shared
machine: 367, 383 and 372 µs before, and 375, 313 and 334 µs after. The difference is noise. Allocation rose from 124 to 586 bytes per sync.

## Reopening after a failed sync

Linux marks pages clean when their writeback fails, so `Open` read a record that the disk lacked, and its own sync did not write it.
Rewriting the record in place would bring back the torn rewrite, and not every file system can read past the cache. `Open` now moves the last
record to a new segment. That costs one more sync if there is no spare file, and also migrates logs of version 1, which are never appended to.
