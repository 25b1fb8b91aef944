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

## Checks

Disabling the refutation, the vote floor or the region tag of Raft messages each fails a test in `internal/node`.
`go test -tags long ./internal/node -run AnyOneFile` flips a bit in, zeroes, truncates or deletes a random file of a node; the cell
returned to three equal replicas with every write in all of 4,480 rounds.
