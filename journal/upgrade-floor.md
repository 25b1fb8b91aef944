# Refusing nodes below protocol version 4

**Problem.** docs/formats.md said that a node accepts only the previous release, but `MinProtocol` was 2, and only gossip
checked it. So the code kept a second behaviour for cells of version 3, with a smaller time jump and older encodings, and
three known issues came from it. That code can go only if an older program can neither send nor receive an entry.

The difficulty is that the previous release, 6d4c551, must be accepted unchanged. It opens Raft streams and gRPC
connections exactly as 2a452cb does. Its version is only in gossip, in probes and in its report.

## Options

| Option | Decision |
|---|---|
| Raise `MinProtocol`, and check only gossip | Rejected. Gossip decides whether a starting node votes, and other upgraded nodes are enough witnesses for that |
| Accept an address while its last gossip shows version 4 | Rejected. The result outlives a restart with an older program, and nodes that share no cell do not gossip |
| A version in each Raft message | Rejected. 6d4c551 sends none, it costs bytes on the request path, and it does not stop what is sent |
| Request the report over gRPC for each new Raft stream | Rejected for nodes of this release. A stream is redialed every 100 ms, and gRPC every 500 ms or after a keepalive timeout, so each reconnection would wait for the slower one |
| Check in the dial function, over a second connection | Rejected. It doubles the TLS handshakes of a cold start |
| Declare the release in names that older ones do not use, and request the report only from a peer that declares nothing | Chosen |

Only the last was built. The others were rejected by reading.

| Connection | Peer of this release | Any other peer |
|---|---|---|
| Raft, inbound | It dials `raft/5` | It dials `raft`. The node requests its report before it reads a message |
| Raft, outbound | It accepts `raft/5` | It refuses that name, with the same text in all releases. The node connects again, requests the report, and then sends `raft` |
| gRPC, inbound | Its user agent | The node requests its report for each peer call. 556257d does not send its address, and is refused for that |
| gRPC, outbound | One report on each TCP connection, before its first other call | The same |

A report is always requested after the connection exists, so it describes the process at the other end, or that process
has ended. gRPC reconnects inside a call, after the interceptors have run. Per-call credentials are the only hook that
knows the TCP connection, so the outbound check is one. It adds a round trip to a new connection. Gossip and the report
itself carry the version and skip it, so a node's admission takes no longer.

## Cells that are stored below version 4

6d4c551 keeps a cell at version 3 while a member is silent or a voter is missing, and a full stop leaves any earlier
version. The usual raise waits for every member, but this one need not: a node below version 4 receives no entry from a
leader of this release. So the first leader commits the raise and `RestoreResumeTimes` before it serves. The control cell
has no encoding of version 4, and waits for the usual raise.

Refusing connections alone would turn a rolling upgrade that skips a release into an outage at the second node, with no
way back, because the directories would have the new format. So a node asks the members of such cells first, and exits
before it raises its format. It does not wait for a silent one, or a full stop could never end.

The version in the state was written after the commands of an entry, so that a restore could refuse older nodes. The
format version of a backup and the rule for restarts do that now. The record therefore says how far the state has been
migrated, and is written in a proposal, which is the only kind of command that publishes a changed ownership.

## Measurements

Seven processes, one cell. "Majority" is a PUT with one voter of the older release, one of the newer, and the third down.
The older voter was paused while the others started. Each row ran once.

| Older | Newer | Rolling start of one voter | Majority | PUT after all are upgraded |
|---|---|---|---|---|
| 4b33124 | 6d4c551 | Runs | Acknowledged | Acknowledged |
| 2a452cb | 6d4c551 | Runs | Acknowledged | Acknowledged |
| 4b33124 | This release | Exits; the only change is a new `LOCK.spare` | Fails | Acknowledged |
| 2a452cb | This release | The same | Fails | Acknowledged |
| 6d4c551 | This release | Runs | Acknowledged | Acknowledged |

The refused `raft/5` loses the first messages to a node of 6d4c551, which could have delayed an election. It did not show.
These are the times of an `object put` after SIGKILL of the leader, ten each, on a machine with a load above 100:

| Upgraded voters | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Time | 21 to 49 ms | 22 to 33 ms | 23 to 37 ms | 22 to 54 ms |

With one and with two upgraded voters, a return to 6d4c551 worked too. In eight histories of the rolling upgrade test,
each of 22,000 to 29,000 calls, none failed, and the slowest took 99 to 157 ms.

## Fixtures

A checkout of 6d4c551 wrote `region-v4.zip`, with one added step: it recovers a cell, and a discarded voter returns and
archives its replica. For `region-v4-protocol3.zip` it opened `region-v3.zip` and did the same, while writes of the
identity failed, which keeps every cell at version 3. Its binary wrote `backup-protocol4.zip`.

## What failed

`extractDisk` did not sync the directories that it created, so the first power loss of an extracted disk removed them all.
The test that found this then hung for ten minutes: Pebble's `MemFS.CrashClone` can deadlock with a store that is
opening. A test must let a started node settle before it cuts the power.
