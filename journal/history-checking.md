# Checking histories of real processes

## Problem

A checker must finish on long runs, notice a write that was lost and then overwritten, and inject partitions and power loss
without privileges.

## Decisions

- **Keys retire after 64 calls per group of 4.** The search for a serial order is exponential in the writes with an unknown outcome.
  Short histories bound it, and every group leaves its last writes to the final audit. A fixed set of hot keys would leave only a few.
- **Every write has its own location.** A register model cannot see a write that was lost, or applied twice, between two others. Location
  accounting can: each answered write must leave exactly one reference or garbage record. With a long grace period the records
  cannot be fetched, so the bucket's exact garbage counter stands in for them.
- **The audit repeats until the usage counters are stable.** Waiting out the commit deadlines would be slow and also wrong, because span
  time stops while a cell is down.
- **The dialer filters both directions.** A proxy cannot tell which loopback process a connection comes from, and packet filters need
  root. The dialing process knows both ends, so each process applies one shared rule file to its own connections.
- **Power loss is an undo log.** SIGKILL leaves the page cache intact, so it cannot expose a missing sync. Under `verify` a node records
  the old bytes of each unsynced write, and restores them on a signal before it exits.
- **Observers are pinned to one node.** Ordinary clients leave a silent leader quickly, and then no longer ask it for stale data.

## Planted bugs

One run each of 30 s on 3 nodes and 4 cells. The bugs are applied by `go build -overlay`.

| Bug | Faults | Violations reported |
|---|---|---|
| The Raft log is not synced | 35 power losses | 85 durability, 774 linearizability, 3 exactly-once, 13,224 valid-results |
| The leader does not confirm reads | 8 pauses, 7 partitions | 10 linearizability |
| Retained results are ignored | 12 kills | 2,581 exactly-once, 285 garbage-accounting, 264 linearizability |
| A rejected write leaves no garbage record | 13 kills | 8 durability, one per bucket |

## What went wrong

- Without syncs, whole buckets disappeared, and the audit failed with `NO_SUCH_BUCKET` before any history was saved. A missing bucket
  is now an empty audit, which the check reports.
- The drain fault first waited by repeating `node drain` just after restarting a node. The guard refused the repetition, because that
  node's replicas were still starting. The fault now waits on the region's status.
