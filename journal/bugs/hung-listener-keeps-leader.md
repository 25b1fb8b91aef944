# A leader whose address accepted connections and never answered kept its leadership

**Case:** `hung-listener-keeps-leader`.

An independent tester of the core found two triggers. In both, the Raft streams that the leader had dialed kept its majority.

| Trigger | Before | After |
|---|---|---|
| The leader can open no file descriptor, and a new router starts | 600 of 600 PUTs failed | 0 of 600, slowest 3.0 s |
| `--advertise` names a TCP forwarder, which is paused | Every PUT failed in 5 of the tester's 8 runs | 0 of 600 in each of 4 runs, slowest 3.0 s |

## Cause

A follower reported the leader only after a refused or unanswered dial. It ignored an unanswered handshake of any length,
because overload causes those, and a follower cannot tell the two apart.

## Fix

The leader can tell them apart. A follower that forwards for a client sends `LEADER_SILENT` once its call stream has been silent
for 1.5 s, in any state of that stream. The leader transfers to the reporter unless it knows another explanation:

| Explanation | Evidence |
|---|---|
| Overload, or a slow network | Its call delay exceeds 200 ms |
| A slow link to the reporter | Their round trip exceeds 200 ms |
| A burst of handshakes | Every slot of the handshake limiter is taken. The limiter keeps the call delay low, so that would not show it |

A leader of the previous release ignores the message.

## Options

These were rejected by reading, not built.

- Sending `LEADER_UNREACHABLE`: the leader obeys it at any delay, so a slow network would rotate the leadership.
- Sending `LEADER_BACKLOGGED`: the reporter is never its successor, and the fault can cut off the other follower. Its history also
  suppresses all reports for as long as they continue under a second leader, which would make a second hang permanent.
- Giving up leaderships after failed accepts: it misses the forwarder.

## Cost and limits

A stream that stalls for another reason, such as repeated packet loss, can cause a transfer if a client cannot reach the leader either.
The old leader then declines for 30 s. Later fixes cover [a leader with one of the explanations](hung-slow-leader.md) and
[the control cell](hung-control-leader.md).

## Tests

`TestFaultOfTheLeadersPortFailsNoCall` fails without the report. `TestSilenceReportMovesOnlyALeaderWithShortRoundTripsToTheReporter`,
`TestBurstOfHandshakesSuppressesOnlyReportsOfSilence` and `TestServer_IsBusyWithHandshakesOnlyWhileTheyHoldEverySlot` cover the explanations.
