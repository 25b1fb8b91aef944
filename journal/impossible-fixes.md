# Losses and wrong answers that no fix can remove

These rows of [older-bugs.md](older-bugs.md) once had an argument of one sentence each. A developer who had not written them tried to refute each, by reading and
on paper unless a build is named. Each proof gives two histories that every reachable process sees alike, and in which the promises demand different actions.

They use two invariants. **Availability:** a cell whose majority runs serves without any other node or the backup store (P3, P7), and a majority restarts
without the other voters (P6). **Asynchrony:** no timeout tells a destroyed node from one that is cut off.

## old-replicas-serve

In history 1, voters A and B are cut off with a client, and all other nodes have failed. In history 2 they are cut off, and an operator has wrongly confirmed
that they have stopped, and recovered the cell from C. A and B receive the same messages in both, and must serve in history 1. The recovery cannot refuse
instead, because it sees the same in history 2 as if A and B were destroyed.

| Attempt | Result |
|---|---|
| A lease from most nodes, which a recovery waits out | It refutes the claim only without availability: each cell would stop with most of the region, and a clock would decide durability |
| A lease only while a voter is silent | That is the state of history 1 |
| A and B poll the backup store for a later incarnation | They do, and report it. To stop on it would let a copy of the region stop production, and the store can be cut off too |
| Clients carry the fence | It helps no client on the side of A and B |

## rollback-in-place

In history 1, A and B acknowledge a write that C lacks, A fails, and B's disk returns to its content before the write. In history 2, A fails before it sends the
write, and B loses power. B, C and every witness that has not heard of the write are alike in both, and B and C must serve in history 2.

| Attempt | Result |
|---|---|
| Acknowledge only once a witness has the mark | The witness is then a voter, and the same histories exist with it down. Without witnesses the cell would not serve |
| Acknowledge only once all voters have the write, or a witness knows which lacks it | The same, whenever C is down |
| A counter outside the disk, as in a TPM | A second sync per write, and a machine's snapshot reverts a virtual TPM too |
| The client remembers its last index | It protects that client's reads, and no other's |
| Wait for A after every power loss | It breaks P6 in history 2 |

The attempts did refute a neighboring claim: damage to one block of the last write [can be told from a torn write](bugs/lost-last-record.md). An independent tester of the log
refuted another: a second sync per write would detect damage to any number of its blocks. That is a trade-off which the project has declined, and no impossibility.

## late-copy-not-served

A write of `v1` is acknowledged, its copies become unreachable, and the operator confirms the loss. A `PUT` of `v2` with the condition that the key is absent then
succeeds. No order has both writes, since the first was acknowledged before the second began. Serving the copy loses `v2` as well, and the collector may have
freed the bytes of `v1`.

| Attempt | Result |
|---|---|
| Merge only the keys that nobody has written since | A read or listing has already shown them absent, and `ResolveLocation` may have freed their bytes. Recording every read would make each a write |
| Serve the copy if the span has had no call at all | Followers answer reads without a record, so no replica knows that. It would also end with the first call |
| Serve nothing until the copy is known to be destroyed | That is the state before the confirmation, which no timeout may end |

## backup-gap

Writes may not wait for the store. During an outage of any length, a key can be overwritten n times for any n, and a restore to each of those times needs n values.
A disk has a bounded size. If every replica is destroyed during the outage, the store is the same whatever they had written.

| Attempt | Result |
|---|---|
| Retain the log until the disk is full, or on other nodes | A larger bound, at which the outage of the store would refuse the writes of every cell on the node |
| Keep local checkpoints instead of the log | They restore only their own instants, and pin as many bytes |
| Refuse writes at the bound | One store would stop the region, against P8 |

## span-time-goes-back

[The resume clock](bugs/resume-clock.md) was built, and has the proof. A cell serves while all other nodes are off, for a minute or for n years, and is destroyed
except for a replica that stopped at the start. With a wrong clock the recovery sees the same in both, so its jump must exceed every n, and span time has 292 years.

| Attempt | Result |
|---|---|
| Use the times in the backup's marks, the release limit or the fence | A cell that is cut off updates none of them |
| Reserve a year of span time for each incarnation | It fails after a year, or after 250 recoveries of the span's owners |
| Stop span time at a limit that other nodes have stored | A cell that is cut off would let no deadline pass |

No write depends on it any more, because a deadline [names its history](history-id.md).

## uncommitted-writes-choice

C has an entry of the leader A that it does not know to be committed. In history 1, A has received C's answer and acknowledged the write. In history 2, A has lost
power before its own sync, A and B have overwritten the entry, and a client has seen its deadline pass. A and B are then destroyed, and no other node was reachable.
C's disk is the same in both. Keeping the entry breaks exactly-once retries in history 2, and dropping it loses a write in history 1.

| Attempt | Result |
|---|---|
| A leader stores its term's start on most nodes before it serves | It tries to, which settles most cases. Waiting for that breaks availability |
| A later leader lets no deadline pass until every voter has its first entry | With one voter down, no call would ever get a final outcome |
| Ask the backup, which has only committed entries | It settles the entries that it has. The last second stays open |

## whole-disk-copy-continues-backup

In history 1 a region stops and restarts. In history 2 it stops, and a copy with the same disks, serial numbers and credentials starts. The processes and the store
see the same, and the backup must continue in history 1.

| Attempt | Result |
|---|---|
| Compare addresses, or the machines' UUIDs | A clone in an isolated network has the same. Legal changes of all addresses, as in a container platform, would stop the backup |
| A lease or nonce in the store | The copy has the nonce, and the lease of a stopped original expires |
| Require `backup enable --confirm` after each restart of a cell | An unattended restart would leave the region without a backup |

Once the original runs again, the histories differ, and the [fork is recorded](../docs/operating/backup.md#copies-of-a-region).

## unverified-restore-freed

In history 1 a region is destroyed at a time t. In history 2 it runs on, overwrites an object and frees the old location, and is then destroyed, while its store returns to its content
at t. The new nodes and the store are the same in both. History 1 must be restorable, and the same restore in history 2 references the freed location. Only the data plane differs, and
locations are opaque. So the restore refuses both until the operator has checked. The same holds for a cell whose release limit was on destroyed nodes only.

| Attempt | Result |
|---|---|
| Read the backup's marks in a recovery without the control cell | [Built](bugs/recovery-ignores-terms.md). With an intact store, such a state is now known to be freed |
| Store each limit on most nodes before it is granted | Not built. It would tell Safe from Freed after the loss of only the control cell and a cell's majority, and not after that of the region. Every node would store 188 KB for 8,192 cells every 30 s. The state would be the same, under the other flag |
| Drop the objects whose locations were freed | Their records were in the lost entries |
| A second store as a witness | The same histories exist with both rolled back |

An independent tester then tried to refute this proof, on paper. Nothing below was built.

| Attempt | Result |
|---|---|
| Each garbage batch carries its cell's release limit. The collector stores the highest with the bytes before it frees any, and the restore is given those marks | **It separates the histories,** and no location is interpreted. The data plane survives in both, or there is nothing to restore, and a rollback of it returns the bytes with the mark. It needs every collector's cooperation, which the index cannot check, so a restore without the marks stays unverified |
| Accept a backup that is younger than the grace period, since history 2 needs that long | A later restore has both histories again. It also trusts the clocks, and the lost entries can have shortened the period |
| Write a mark to the store before each release, or require a store that forbids overwrites | The rollback removes the mark. The restore cannot tell such a store from an earlier copy of it |
| Ask the routers and clients for the last limit that they have seen | They can be destroyed with the region. To wait for them before a release makes them a second store |
| Never free a location that any uploaded state references | The store can return to any time, so no location that was ever backed up is freed |
| Let a recovered cell ask the surviving nodes | **It refutes the sentence about a cell as an impossibility.** That the limit is only on the control cell's nodes is a choice, as the row on most nodes shows. The histories return only once all nodes with the limit are destroyed |

**Verdict.** The proof holds for a region whose index learns nothing from the data plane, as with today's API. It does not show that no fix exists, because it leaves out the collector, which
survives. For a cell it describes only the present design. No attempt brings freed bytes back: each would only replace Unverified by Safe or Freed.
