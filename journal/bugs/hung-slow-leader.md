# A slow or distant leader that accepted no connection kept leading

**Found by** the developers, as a limit of [an earlier fix](hung-listener-keeps-leader.md), and reproduced in the simulator.

**Symptom.** With round trips of 300 ms between nodes, a leader stopped accepting connections, and the PUTs of a reconnecting client kept failing.

**Cause.** The leader ignored `LEADER_SILENT` for as long as its delay, the round trip or its handshakes could explain 1.5 s of silence.

**Fix.** A forwarding follower adds up the time in which none of its streams to the leader's address has answered anything. At 20 s it sends
`LEADER_UNREACHABLE`, which a leader obeys at any delay, also in the previous release. Any answer resets the sum, and a period without
forwarded calls adds at most 2 s.

**Option.** Obeying `LEADER_SILENT` once it has repeated for 20 s was rejected by reading. A slow leader that answers causes those reports
too, so the leadership would rotate.

**Cost.** A burst of handshakes that starves both a client and a follower for 20 s causes a transfer.

**Tests.** `TestDistantLeaderThatAcceptsNoConnectionLeaves` failed without the fix. `TestDistantLeaderThatAnswersItsFollowersStays` covers a
slow network.
