# A peer that was lost after an answer was never pinged again

**Found by** a developer who read the failure detection for [lost-proxy-delay](lost-proxy-delay.md). It is reproduced on the simulated clock only.

**Symptom.** A call failed at its timeout although its cell was healthy. The peer that held it was lost just after a pong or the reply to another call, and the sender
had no further call for that peer.

**Cause.** `Stream.SilentDuration` is the age of the oldest message after which the peer has sent nothing. Any answer resets it to 0, also while other calls are
pending. Three detectors pinged only after some silence, so they never did. The client's periodic pings hide that in a small region: they cover one random cell every 3 s.

**Fix.** Each detector also pings because a call waits.

| Detector | Before | Now | Test, which failed before |
|---|---|---|---|
| A client, of its proxy | The call failed with `UNAVAILABLE` | Each check of the call pings | `TestLastCallIsRepeatedPromptlyIfItsProxyIsLostAfterAnEarlierReply` |
| A proxy, of the replica | It held the call without limit | It pings every 0.1 s once a call has waited 0.9 s | `TestProxyReturnsACallWhoseReplicaIsCutOffAfterAPong` |
| A client, of the leader | The write took 3.8 s, or timed out | It pings every 0.6 s while the cell gives no result | `TestWriteSucceedsIfItsSlowLeaderIsCutOffFromTheClientAfterAPong` |

**Cost.** Those pings, which a node answers outside the cell's queue.

**Rejected.** A stream that stays silent until every call is answered. It does not know which messages are calls, and a slow replica would look lost.
