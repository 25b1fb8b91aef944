# A rollback in place lost writes although a witness was reachable

**Found by** the developer who reviewed the proof in [copied-files](copied-files.md#what-that-proof-does-not-cover).

**How it showed.** Nine processes run one cell on A, B and C. Kill C, snapshot B, acknowledge a PUT, and kill every node 35 ms later.
Overwrite B's files without truncation, and start all but A's rack. The key did not exist in 3 of 3 runs, also after A had returned.

**Cause.** Only the generation left the cell, once a second, and its witnesses synced it up to a second later.

## Fix

While a voter lacks a committed entry, the leader sends each voter's log mark to three nodes outside the cell. Nothing waits for that.
A restarted replica asks them before its gate opens, and becomes suspect if its log ends before its mark. One mark after the snapshot
suffices, so reports and syncs can be 10 ms apart. B is now suspect in 3 of 3 runs, and the key is found once A returns. Without the
revert, the cell serves without A on both builds.

An earlier prototype put the commit index into the vote floor, and had four gaps:

| Gap | Now |
|---|---|
| A follower could return a write before a witness had it | Reads and acknowledgements are alike: neither waits |
| Without A, `cell recover` saw an intact majority | A mark names its replica, so B becomes suspect |
| The witnesses change with the routing map | A replica also asks those of the map that it had stored. The generation covers older writes |
| Each batch waited for other cells' disks | See below |

## Rejected: the commit waits for the witnesses

This was built too. The leader withheld append responses from Raft until every voter had the entry, or two witnesses had synced the marks.
It waited 5 ms for a slow voter and 100 ms for a witness, and skipped a witness that had failed. It saved the write without the 35 ms, and
passed the tests of `internal/node` and the simulations. But it made a cell as slow as the nodes of another cell.

Two cells had three nodes each, and shared none. One voter of the first was down. The second cell's processes were stopped for 80 of every
100 ms. These are the **first** cell's PUTs in ms, as the range of four runs, or three for the fix:

| Build | p50 | p99 | p50 while the second cell is healthy |
|---|---|---|---|
| Before | 1.2 to 1.5 | 3.2 to 35 | 1.3 to 1.7 |
| The commit waits | 32 to 38 | 82 to 88 | 2.1 to 3.1 |
| The fix | 1.2 to 1.4 | 5.8 to 10 | 1.0 to 1.4 |

Any design that keeps a write of the last moment has this fault. A witness must have synced its record before the acknowledgement, and the
leader cannot tell a slow witness from a silent one, so the write waits for nodes outside its cell. A timeout only caps that delay, and
ends the protection at the same point. A record that is sent with the append, before B has synced, also waits, and adds a fault: after a
plain power loss without A, an intact B lacks the entry and would be suspect. The same holds for a vote, so a process that is reverted with
its memory cannot wait for the marks before it elects a leader.

## What stays open

The known issue remains for a snapshot from about the last 30 ms before the failure, for witnesses that are unreachable at the write or at the
restart, and for a reverted process. Shorter intervals would narrow the first case at the price of more syncs on other cells' disks.

## Cost

Nine nodes ran 12 cells and 1,200 PUTs/s on one disk of a shared machine. Each build had four runs of 4 s per case, in alternating order.
The p50 is their median and the p99 their range, in ms. Other work on the machine dominates the p99. No call to a cell with a majority failed.

| Case | p50 before | p50 after | p99 before | p99 after | Extra calls/s | Extra syncs/s |
|---|---|---|---|---|---|---|
| Healthy | 1.49 | 1.22 | 3.3 to 16 | 2.7 to 14 | Under 1 | Under 2 |
| One rack killed | 1.16 | 1.19 | 2.4 to 6.4 | 2.1 to 17 | 1,690 | 550 |
| One node paused: its cells | 1.14 | 1.15 | 2.8 to 8.2 | 4.4 to 15 | 475 | 430 |
| The same: the other cells | 1.13 | 1.10 | 2.9 to 12 | 2.8 to 16 | | |
| One cell's nodes killed: cells with a majority | 1.13 | 1.14 | 2.8 to 44 | 2.4 to 3.5 | 525 | 365 |

With the waiting commit, a killed rack raised the p50 from 1.2 to 2.2 ms, with 2,200 syncs/s.

At any load, a cell makes at most about 300 calls/s and a node at most 100 syncs/s. A replica starts up to 0.5 s later if a witness hangs, or if both
a witness and a member are down. A data directory has two more files, which earlier releases ignore.

## Tests

`TestWitnessedMarkRevealsARollbackAfterAPowerLoss`, `TestMarkIsSentWithTheAcknowledgementWhileAVoterIsDown` and
`TestRestartAsksTheMarkWitnessesOfItsStoredMap` fail without the fix. `TestPowerLossesUnderWritesMakeNoReplicaSuspect` and
`TestWriteDoesNotWaitForASilentMarkWitness` guard against its side effects.
