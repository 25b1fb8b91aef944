# Recognizing empty and old disks

## Problem

Raft assumes that a replica never forgets what it synced. C is cut off, A and B acknowledge a write, A dies, and B returns with an
empty disk or an old copy of it. B and C then form a majority without the write. An old copy passes every checksum.

## Empty disks

An empty directory has no replica and creates none. The cell's leader probes the node of each silent member, and replaces a member
that its node no longer has by a learner with a new ID.

- *The node asks to be rebuilt.* Rejected: a wiped node knows neither its cells nor its peers, so it would need the control cell.
- *The first snapshot or Raft message creates the replica.* Rejected: a delayed message would recreate a replica that has since become
  a voter and been wiped. `CreateLearner` instead names the boot ID from a probe, and the leader confirms with a majority, after that
  probe, that the member is still a learner without entries.

A repeated `init` had the same hazard. It now creates all replicas before it hands out the first routing map, and creates none once
any node has a map.

## Old copies

| Option | Cost | Decision |
|---|---|---|
| A boot counter | 1 sync per start | Misses a snapshot of a running machine |
| A counter per replica, each second | 25 syncs/s on a full node | Too much for a disk capped at 500 IOPS |
| A counter per directory, replaced by rename | 2 syncs/s, and free space | Fails on a full disk |
| A counter per directory, overwritten in two files in turn | 1 sync/s | Chosen |

Reporting to every witness each second would be 53 calls/s from a node with 25 replicas. A node calls four peers in rotation instead.
It first also called one control node per second; [node-restart.md](node-restart.md) has what that cost.

The wait for witnesses cannot be a plain timeout. A node that starts while cut off would pass unchallenged, and vote as soon as the
network heals. The timeout therefore starts with the first answer.

A claim includes the generation at startup and a boot ID, so a witness that returns later still refutes it, however far the
rolled-back counter has advanced by then.

A copy that is younger than the last report escapes the counter. The vote floor covers it while a replica with the write is reachable.
It is a filter on vote requests in the host, so the Raft driver does not know of it.

## Mistakes

- The floor was refreshed every 500 ms. A leadership transfer just after a restart then failed in 4 of 5 runs of a test, because the
  floor still waited for a peer that had been starting. Each incoming message now lifts it if the replica is current.
- A replica below its floor sends no pre-vote, which was the only way in which peers learned a new address. A leader also never
  recorded its own new address. Gossip now carries addresses.
- A witness synced the first claim of each process, which could be the frozen one and not the advanced one that matters.

## Four holes in that design

| Finding | Cause | Change |
|---|---|---|
| A recent copy confirmed a deposed leader, and two entries committed at one index | The floor filtered only votes. Term checks, appends, follower reads and clients' term probes passed | One gate drops every message and withholds the application, until the replica has adopted its peers' term |
| A reverted machine snapshot was accepted | A lower generation of the same process counted as a delayed call | It is refuted. A process never advances while it awaits an answer, so nobody reads the answer to a delayed call |
| With 2 of 12 nodes up, an old copy and a lagging replica served | One witness sufficed | A quorum |
| A clone of the region made production suspect | Counters were compared, and the clone had counted further | Histories are compared, and new addresses are verified |

**The quorum.** These rules were compared on paper, against a restart with one of three racks and the control cell down.

| Rule | Verdict |
|---|---|
| A majority of the peers | A dead rack holds half of them or more, so the restart never ends |
| Half of the peers | A node with one cell has two peers, and the lagging one is half |
| A majority of the witnesses outside the worst rack | The lagging replica's whole rack passes, although it was down and knows nothing |
| A majority of the control nodes, as an alternative | They may have been down with that rack |
| Half of the witnesses in most racks, with witnesses in the node's own rack | Chosen. Two outages of different racks have only that rack in common |

A cell whose nodes all answer needs no quorum, so it still starts without any other node. The wait for a silent peer fell from 2 s to 1 s,
because safety no longer rests on it. A node now calls 8 witnesses per round instead of 4, so that 54 of them learn of a generation within 7 s.

Seconds from starting the processes until `status` shows every cell serving, for 48 nodes and 64 empty cells on one overloaded machine, in
alternating runs. 1,000 nodes were not measured.

| Restart | Before | After |
|---|---|---|
| All nodes | 1.15, 1.18, 1.14 | 1.25, 1.08, 1.07 |
| Without one rack and the control cell | 2.72, 2.74, 2.69 | 2.31, 2.14, 2.13 |

**The clone.** A claim lists the last 16 processes of its directory, so a witness sees a fork however far it has counted. A fork is symmetric,
though: the clone's witnesses refute production just as well. Only the address tells the two apart. The first version checked only whether
the original still answered, and whether the claim was refuted. Its test failed with one original down since before the copy: that clone
was a true successor, and brought in the clone region's newer routing map. The verifier now calls back and must be accepted too, and callers
record the claims of those they call. Letting a rejected process exit was dropped, because one wrong rejection could then stop production.

**Not built.** Holding every new Raft stream until a gossip round has ended would close the second in which a reverted process runs. It
would also delay each failover, since followers first connect to each other then. Instead, a follower that sees its leader contradict itself ends the
term. My first draft made that follower suspect, which would have let one reverted leader disable both healthy followers.

**Votes.** An independent run on real processes still lost an acknowledged write. It paused the leader, wrote through its successor, paused that too,
and restored the third replica from a copy taken just before the election, all within one generation. The gate waits only 0.5 s for a silent peer, and
waiting longer would stop a restart beside a dead one. A vote now starts the next round within 40 ms. Holding the vote until a witness has answered
was rejected, because elections would then depend on nodes outside the cell. A copy that lacks only the last second of one term stays undetectable
while the leader is unreachable: it looks the same as a power loss with one rack down, after which the cell must serve.

**Log marks.** A counter per replica was too expensive, but a commit index per replica fits into the counter's write.

## Checks

Disabling the refutation, the vote floor or the region tag of Raft messages each fails a test in `internal/node`.
`go test -tags long ./internal/node -run AnyOneFile` flips a bit in, zeroes, truncates or deletes a random file of a node; the cell
returned to three equal replicas with every write in all of 4,480 rounds.
