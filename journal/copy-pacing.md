# The source and the rate of a copy

**Problem.** Copies were too fast and too slow. On half-idle nodes they multiplied the p99, and on [`deep`](deep.md) they got 6 MB/s,
so the repair of a node took 5.1 minutes.

All figures are from one machine that other work shared, with a load average of 10 to 165. Nothing here ran on `deep`.

## The source

Only the leader sent a snapshot. A change of leader restarted the copy, and a repair waited if its leader already sent two.

| Option | Verdict |
|---|---|
| Transfer the leadership first | Rejected: the load follows the leader |
| The receiver asks a follower | Not built. It needs its own timeouts and its own handling of damage |
| **The leader delegates the same procedure to a follower** | Chosen. A copy is identified by the sender's store instead of the term |

The follower's last entry must be the leader's own, or of the leader's term. Allowing any term up to the leader's looks safe, but a
deposed leader would count the recipient as having an entry that a later leader has replaced.

In the model of `deep`, all 20 repairs of a node now start together. A rack takes four waves.

## The rate

Each stream had its own pacer, so up to eight took all idle time. They now share one rate per direction, which follows the idle cores.
A drain of 1 GB from one of four 1-core nodes, with 6,000 calls/s from 384 clients. The p99 is in ms, over windows of 2 s.

| Variant | Drain | p99 before | p99 during it |
|---|---|---|---|
| Pacers | 6.8, 6.8 s | 3 to 13 | 26 to 80 |
| **One rate (f088485)** | 11.6, 10.1 s | 2 to 8 | 6 to 25 |
| Its minimum only, 32 MiB/s | 15.1, 16.1 s | 2 to 3 | 4 to 41 |

**The target of 1.5 times is missed:** the median window rose about 3 times, against about 8. Three earlier pairs at a load average of
48 to 165 had highest windows of 306, 102 and 641 ms with pacers. With one rate they had 35 and 122 ms, and one run, whose generator fell
behind, failed 3,160 calls. At 22,000 calls/s, which saturates these nodes, the drain took 15 to 21 s with pacers and 22 to 28 s with one
rate. Both had a run with failed calls there, and the latencies showed only noise.

| Other copies, two runs each | Pacers | One rate |
|---|---|---|
| `BenchmarkMoveUnderLoad`, 3 million objects, 5,000 calls/s: move | 5.1, 3.6 s | 4.6, 5.1 s |
| Its neighbours' p99, relative to before | 1.8, 1.6 | 1.0, 0.9 |
| Import of 16 million objects into the four nodes | 34, 47 s | 45, 42 s |

The newer build of the move also has unrelated changes to the request path.

## A hot cell on real machines

The first version let the leader send unless a follower's call delay was 5 ms lower. On `skewed`, a 1-core leader sent for 12 s, and its
calls waited 2.3 s for admission instead of 25 ms. The call delay omits that wait, and a copy costs far more there than on loopback. A
follower now sends whenever one can, and the rate falls with the wait. Neither change was measured for this entry, and the second
will slow a repair on `deep`.

## Saturated nodes

The rig did not reproduce the 6 MB/s, because its run queue is short. `BenchmarkFetchOnSaturatedNode` makes a pass of the queue take
30 ms. A copy is then limited by how often it waits, not by its CPU time. One stream in an earlier form of that benchmark, three runs:

| Variant | MiB/s |
|---|---|
| Pacers | 10.6 to 11.0 |
| One rate | 13.9 to 15.1 |
| … without the pause after each MiB, or without writeback | 14.4 to 14.9 |
| … with direct reads of 256 KiB or 4 MiB, a larger burst or a larger gRPC window | 14.1 to 15.1 |
| … with chunks of 1 MiB, which earlier releases refuse | 22.7 to 24.2 |
| **… with chunks of 240 KiB** | 22.0 to 23.4 |

The disk was the wrong guess. A trace showed gRPC's writer in `runtime.Gosched` for the whole copy. It yields before it flushes less than
1,000 bytes, and a chunk of 256 KiB left just its headers in the buffer.

## Moves

A move read and encoded its keys at its own rate limit, whatever the source's load. With 13,000 calls/s from 40 clients on three 1-core
nodes, a move of 2.1 million keys took 18 s and 18% of the leader's CPU. It now also waits for the node's bandwidth. That falls from a
queue delay of 50 ms instead of 100, and to a sixteenth instead of an eighth.
