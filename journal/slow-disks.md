# Keeping cells serving when all disks are slow

**Problem.** Three independent tests met a storm of leadership transfers. A leader whose log write took 0.6 s handed over to a voter that
was as slow, and each election added syncs to all three disks. With the transfer removed, 12% of the writes still failed at syncs of 0.9 s, and
commits took 20 s. A cold restart of 1,024 cells on one disk did not finish. [slow-log-rotation](slow-log-rotation.md) covers the log, and
[saturated-restart](saturated-restart.md) the restart.

## Method

Real processes on a shared machine, whose load average was 100 to 700. Each disk was an ext4 loop device on a tmpfs, limited by a cgroup v1
`blkio` group. For a sync of 1.1 s, another program kept 200 direct writes queued on a disk of 200 writes/s. A quarter of the calls were writes, with a
timeout of 5 s, and an independent checker verified every read. No run had a wrong answer.

## One rule for transfers

Stalls, slowness and three kinds of followers' reports each had their own conditions. They now share `transferPolicy`: a measurably better
successor, a backoff per replica, and the node's budget.

| Question | Options | Decision |
|---|---|---|
| What shows that a voter is faster during a stall? | Its reported median; a new field with the age of its current sync; the leader's timing of its acknowledgements | The last. The median is up to three syncs old, and so looks fast when all disks stall together. Acknowledgements need no new field, so they work with followers of 6d4c551 |
| Is one fast follower enough? | | No. The election and every later write need a majority's syncs, so a majority must be faster |
| Is a voter that declines excluded? | A ban; a doubling ban; a penalty | A penalty of 0.9 s. With a ban, a hung leader would stop its cell for as long as both followers decline |
| What is the budget? | A fixed number of transfers per second; the existing spacing by congestion | The spacing, except for a delay of 0.6 s and ten times the congestion. A fixed budget would slow the exit of one hung disk |
| Requested transfers | The same backoff and budget | Not applied: a shutdown or full disk must not wait 32 s. They share the choice of the successor and the early order to campaign, without which one could not finish at syncs of 1.5 s |

**Wrong guesses.** The timer of acknowledgements first kept only its last result. After a common stall, followers that resumed 0.4 s earlier then
looked fast, so it now keeps its peak for as long as that took. The rule for slow leaders also left for one fast follower, before the congestion meter had
enough samples; a sync that every majority shares no longer counts. Both showed in the new unit tests.

| Run | Before | The rule alone | With all changes but the limit on periodic entries |
|---|---|---|---|
| Syncs of 1.1 s, 2,000 calls/s, windows of 20 s: failed writes | 39%, 23% | 24%, 7% | 0, 0, 0; slowest 3.0 s |
| The same with one node down | | | 0, 0; slowest 3.2 s |
| The same at 8,000 calls/s, 30 s | | | 0, 0; slowest 3.4 s |
| The same with one node of 6d4c551 among three | | | 3%, 6%, with 2 and 18 attempts to transfer |
| 128 cells at 60 writes/s per disk, after a burst: failed calls | 1,955 in 40 s, and continuing | 0 | 0, 0 |
| After a stall of all disks for 2 s | 1,307, and continuing | 0 | 0, 0 |
| After a pause of all nodes for 3 s | 1,360, and continuing | | 0, 0; slowest 4.8 s |
| One slow disk: first and last transfer of 15 or 16, in s | 0.6, 1.1; 0.6, 1.1; 0.6, 4.1 | | 0.6, 1.4; 0.5, 1.9; 0.6, 1.2 |

The final build failed no call in two more windows at 1.1 s, nor after any of the three triggers. A node of 6d4c551 keeps its own rule and its own log, so an upgrade has the full benefit only at its end.

## Followers' reports

**`control-leadership-exchange` is fixed.** A backoff would only have slowed the exchange. Every follower of the control cell probes its leader, so a transfer now needs the reports of
most active followers. Naming a third node in the report was rejected: it needs a new field, and loops again if one node can dial neither of the others.

**`congested-follower-election` stays open.** The leader now ignores a backlog if the reporter's round trip is much longer than another voter's, which covers
a link with one queue. The simulated link is fair between connections, and delays the reporter's responses by one packet, about 14 ms. A margin that small would also
ignore true reports from a more distant follower, and so fail calls to save one election. A padded ping would have to be as large as the backlog, on a stream that carries other cells' heartbeats.

## Other reactions

| Reaction | Finding | Change |
|---|---|---|
| Elections | After 0.7 s a candidate campaigned again, and raft discarded the votes that were still being synced. One voter with syncs of 8 s took five terms | It sends its next pre-votes itself, and stays a candidate until one is answered |
| | A voter, or a replica that started late, began the next term during those syncs | A voter waits twice its vote's sync, and grants no pre-vote meanwhile |
| | Crossing pre-votes split the vote in about 20 of 1,024 cells | The deferral to a lower ID, which applied only on slow networks, applies for 0.1 to 0.2 s everywhere |
| Leader balancer | It moved leaders between voters whose syncs took 6 s, because the median of five samples was still 0 after an election | Two slow syncs count, and a node with a median call delay over 250 ms gets no leader. A cell's own samples were tried first, and still let transfers through |
| Repairs | By reading: a stalled voter counts as unhealthy, so after 30 minutes all would be replaced | Not while most voters answer but lag |
| Periodic entries | See [saturated-restart](saturated-restart.md) | Two in flight per node |
| Client retries | None in the simulation at syncs of 1 s, which asserts that. Hedges have a budget, and apply only to reads | None |
| Redials | By reading: a slow disk closes no connection, and a node makes at most 200 Raft redials per second | None |
| Rebuilds | By reading: only a suspect or failing replica is rebuilt, never a slow one | None |
| Generations and witnessed marks | Each has one write in flight per node, so it cannot lengthen a queue by more than that | None. Spacing them would widen the window of an undetected rollback |

**Limits.** A failover adds about three syncs, which at 1 s each can exceed a call's timeout; that was not measured under load. By reading, a move gives up its fence after 1 s, and so waits for faster disks.

**Tests.** `slow_disk_test.go` in `internal/replica`, `slow_region_test.go` in the simulation, and `verify --faults all-disks-slow,all-paused`. The simulated pause first lasted 3 s and caused
elections: it cannot hold the timers of the streams, which a real pause fires only once. It lasts 2 s.
