# Moves while all disks become slow

> **Superseded in part:** the two open cases, by [move-on-slow-disks](bugs/move-on-slow-disks.md) and [merge-on-slow-disks](bugs/merge-on-slow-disks.md).

**Problem.** `TestSlowAndPausedRegion` passed here and failed on another machine. With that run's seed, `verify --faults all-disks-slow,move`
failed 15 of 80 runs under load: the first move and the first fault both start about half a second into the run. Every failure was a write that
took over 5 s while syncs took 1 s. A commit then takes 1 to 2 s, so a write can afford two.

| Cause | Commits or syncs for one write | Change |
|---|---|---|
| After 1 s without a result, the client withdrew a write and sent it to the move's destination as a trial | Three | A write in flight is never the trial. The client's own read is |
| Each kind of record went as a table, however small. An ingestion is three syncs inside the apply, after which the leader left as stalled | Six with the election | A range under 128 KiB goes through the log, as in imports |
| A fence that timed out was removed after its own commit, and the writes followed after the removal's | Three | The removal is proposed at the timeout, and the writes right behind it |
| After a handoff, a fenced write passed the log again to get its redirect, and then waited for the activation's commit | Four | It is redirected from the applied state, and is evaluated right behind the activation |

**Wrong guesses.**

- That followers could report their own slow apply, so that the leader would stay. A follower learns of a commit only after the leader has applied it.
- That a write may be the trial while its leader's node is silent. A leader whose disk is slow is silent until the client pings it, and 3 of 80 runs still failed.
- That the timeout of the fence could stay armed during the handoff. Its removal then resubmitted the writes just before their redirect.

With these changes, 3 of 180 runs with that seed failed, at a load average of 80 to 150. For a while the test accepted any violation of `move-pause`. That weakened it, so it is strict again,
and the known issue `move-on-slow-disks` has its own expected failure in `internal/cell/move`.

**What remains.** In all three runs, the disks slowed down within 30 ms of the handoff. A write then takes a commit for its redirect, one for the refusal that
gives its client the destination's time, and its own. That refusal now needs no commit, unless the write meets the activation: see [slow-network](bugs/slow-network.md#rare-failures-of-the-test).
It was first rejected, because a retry after a failover no longer gets its retained result at the first attempt. The second one gets it, and the commit deadline cannot change in between.

**The activation.** A write that met the activation still took a commit for its refusal: 5.0 s in the simulated test, against 4.0 s without a clock.
Refusing it when the activation is evaluated gained nothing, because that evaluation itself waits for the entry in flight. The span's time now continues from the
moment at which the leader first sees the proof, so it knows the clock at once, and the retry shares the activation's commit: 4.0 s in 10 of 10 runs.

**The redirect.** With writes that keep the destination busy too, 13 of 200 runs of the step after the handoff took 5.0 s: a new write passed the source's log for a
redirect that its applied state already had. While the source holds the proof of a handoff, it now answers at once.

A table still stops its destination's writes for three syncs, and for more if it overlaps unflushed writes. A move stops sending tables once
a replica of the destination is behind, so this needs disks that become slow while a table is on its way.
The known issue now covers only this, and a range under 128 KiB is never a table.

## A table that overlaps a large memtable

Once a memtable could hold 76 MiB of effects, the flush inside such an ingestion became the longer wait. A bucket that returns to a busy cell
meets the range deletion of its departure there. On three real processes with disks of 15 MiB/s and about 55 MiB unflushed, every replica stopped
applying for 4 to 6 s, the leadership changed up to three times, and other buckets of the cell lost 380 and 7 calls in two moves.

Each member now runs that flush while it stages the table, beside its writes, and confirms the table afterwards. The same two moves then failed no call,
the slowest took 281 ms, and no leader changed.
Up to 4 MiB the apply still flushes, as it does for any write that arrives in between. Writing the table's rows to the memtable instead was
not built, because a table has up to 64 MiB.

**A merge** remains open as `merge-on-slow-disks`. It changes the clock of one partition, so a write that is evaluated behind it takes a commit for
its refusal and another for its retry. One run of `verify` showed it, and the simulated test in 10 of 12 runs.

## The span time of a slow reply

`TestSlowDisksOnAllNodesFailNoCallAndCauseNoElection` failed 13 of 150 runs at a925eb3c, unnoticed. A reply had the span time of its call's evaluation, and the client took
it for the time of the reply. After a commit of 4 s its deadlines were 4 s early, so a write that waited for 1 s was refused, and its retry timed out.

| Change | Failed runs |
|---|---|
| The replies of mutations have the time of their completion | 20 of 200. `FetchGarbage` and `GetBucket` wait for commits too |
| Every reply has it | 0 of 120 |
