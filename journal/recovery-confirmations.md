# Recoveries that fail closed

## Problem

Three rows of the known issues lost data or gave wrong answers with default flags:

| Row | What happened |
|---|---|
| `old-replicas-serve` | The plan printed a ready command, and never said that unreachable nodes must be stopped. A majority that was only cut off went on acknowledging writes, which were then only archived |
| `recovery-commits-failed-write` | A former leader's log was committed whole, including a write that its successor had discarded, if no record of that election survived |
| `unmapped-cell-lost` | A span moved to a cell that no stored routing map listed. If the store then lost that cell's files, a restore omitted it, or refused without a remedy |

Each earlier fix had narrowed its row by one more source of evidence, and still took missing evidence for a pass.

## Unreachable nodes

| Option | Decision |
|---|---|
| A lease, so that a cut-off majority stops by itself | Rejected. A cell would stop whenever it cannot reach half of the region |
| `--confirm-stopped` if the silent voters are a majority | Rejected, although it was the proposal. "Majority" refers to a descriptor that the command may not have. One silent node is a majority as the only voter of an incarnation whose replicas are all unreachable, or with a member that has joined behind the partition. Each needed its own clause |
| `--confirm-stopped` for every unreachable node of the cell | Chosen. It differs from the previous option only if one lost voter is silent and another answers with an empty disk |

Nodes that were restarted with empty disks answer, so that recovery needs no such flag. The printed command omits it, because
pasting a command must not make a claim about machines.

## Uncommitted writes

| Option | Decision |
|---|---|
| Always discard them, as etcd's `--force-new-cluster` does | Rejected. The stored commit index lags by one write, so a restarted survivor would lose an acknowledged write. `TestRecoveryFromAFormerLeaderKeepsItsLastAcknowledgedWrite` shows that |
| Always keep them | The bug |
| List their keys, and require a choice | Chosen |
| Also count keeping them as unverified | Rejected. Under load nearly every survivor has some, so nearly every recovery would need `--accept-unverified-locations`. The release limit also bounds `ResolveLocation`, which proves their locations safe unless a later leader has had a limit |

The flag is not needed if the entries change no bucket, if a stored term start shows them as discarded, or if a running
survivor has applied them. An export needs it only for writes to its own bucket.

Discarding needed no new mechanism. It is a term start that the command makes up, at the entry after the commit index, with
a term that no entry has. The index travels with the order, because a stopped replica can know less than it knew while running.

## Unmapped cells

The first version made every move wait until the current control leader had stored a map that lists the destination. Three tests
on real processes then hung: the leader had stored no map since `backup enable` or since its election, and the store was down. That
stalled moves between cells which the first map already listed. A cell that owns a span has either passed the check or was in
the backup's first map, so now only a move to a cell without a span waits, and nothing about it has to be persisted.

Old backups, and stores that lose maps, can still name an owner that no map lists. The restore now adds that cell as empty, and
names the loss `CELL:0`.

## Mixed releases

An earlier entry rejected the refusal of mixed recoveries, because a cell could then run on one disk. That applies only if old nodes
are left out. The command refuses instead, and names the nodes to restart. A node cannot tell the sender's release from the
descriptor, because an old coordinator copies the cell's version into it, so the order has its own field. An old coordinator stores
its fence before the source refuses the order. The new command line therefore also refuses a plan that lacks a protocol version.

`control recover` still accepts old nodes. Its result holds no data that they could misread, and an upgrade cannot continue without it.
