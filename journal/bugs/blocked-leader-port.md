# An open call stream delayed the transfer from a leader with a blocked port

**Case:** `blocked-leader-port`.

An independent tester of the core dropped the packets to a leader's port after its followers had forwarded calls to it. The outage took
just over 5 s, and 2 to 5 of 160 PUTs failed. Without the earlier calls it took 1.8 s.

**Cause.** A follower reported the leader as unreachable only after its old stream had failed and a new dial had timed out. It did send
`LEADER_BACKLOGGED` earlier, but only the other follower can succeed then, and the fault had stopped that one's Raft stream.

**Fix.** [`LEADER_SILENT`](hung-listener-keeps-leader.md) covers an established stream too. The same script then failed no PUT, and the
slowest took 3.0 s.

**Option.** The tester proposed to report a ping that the leader's kernel has not acknowledged. That misses a paused forwarder, whose kernel
does acknowledge, and a follower with a congested link would take the leadership.

**Test.** `TestFaultOfTheLeadersPortFailsNoCall`, with `hasForwarded` and `losesFollower`.
