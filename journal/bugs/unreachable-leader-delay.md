# Forwarding began after 1.2 s instead of 600 ms

**Case:** `unreachable-leader-delay`.

An independent tester of histories dropped the packets between a client and a leader. PUTs with a timeout of 1.1 s failed.

**Cause.** With a known leader, the client waited for the stream's own ping, which can take a second, and then 200 ms.

**Fix.** The session pings after 400 ms of silence. Forwarding without a ping would also bypass a leader that is only slow.
The cost is that ping.

**Test.** `TestClient_ForwardsWritesAfterForwardTimeout`.
