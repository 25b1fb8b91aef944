# A control leader that accepted no connection kept leading

**Found by** the developers, as a limit of [the fix for data cells](hung-listener-keeps-leader.md).

**Symptom.** On real processes, the control leader could open no file descriptor. `operation list` failed after its timeout of 10 s. With the fix
it took 5.2 s. Without the fault, the term stayed for 40 s.

**Cause.** The leader's open Raft streams kept its majority. Only a client's forwarded probe made a follower report a leader, and no client
probes the control cell.

**Fix.** Each control follower opens a new stream to the leader every 2 s. It names a protocol that no release serves, and the refusal is the
answer, so a leader of the previous release answers too. A failed probe counts only if a random other node answers one. The follower sends
`LEADER_SILENT` after one timeout or two immediate failures, and `LEADER_UNREACHABLE` after 20 s of failures in one term.

| Option | Result |
|---|---|
| Ping an open stream | Rejected: a node without file descriptors answers it |
| Report after two timeouts | Built first. The command then took 9.3 s of its 10 s |
| Report without the probe of another node | Rejected: a follower that can open no connection would become the leader |

**Cost.** One connection, and with TLS one handshake, per control follower every 2 s.

**Tests.** `TestControlLeaderThatAcceptsNoConnectionLeaves` failed without the probes. `TestControlLeaderStaysOnASlowNetwork` and
`TestControlLeaderStaysIfNoNodeAcceptsAConnection` cover the cases without a transfer.
