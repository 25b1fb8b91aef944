# A slow leader stayed while a voter caught up on large entries

**Found by** an independent tester of the fixes. It is a regression of [long-inbound-queue](long-inbound-queue.md).

**Symptom.** One of five voters received 4 Mbit/s, and lagged by 20 large `DeleteObjects`. The leader was then stopped for 200 of every 210 ms, and still led
after 23 s. At 4,000 PUTs/s, over 11,000 of 100,000 failed.

**Cause.** A leader was exempt from the check of its speed while any voter received the parts of an entry, which can take minutes.

**Fix.** The exemption is removed. Parts cannot explain the leader's process delay or log syncs, so those count in full. If only its round trips make it slow, every
second tick counts. With real nodes, PUTs were slow in 3 of 23 s and none failed at either rate, as before the regression.

With three voters the leadership moves too, but PUTs stay slow, as before the regression: each majority includes the stopped node or the lagging one.

| Rejected option | Reason |
|---|---|
| No allowance for parts | The catch-up of 1.5 s in `TestFollowerThatRestartsDuringATransferGetsTheEntryFromTheLog` causes an election |
| Twice the limit of slow ticks during parts | That test fails too, because the median round trip stays high after the last part |
| Ignore the round trips during parts | A leader with a slow link would stay for minutes |

**Cost.** A leader with a slow link leaves up to 1 s later while a voter receives parts. A catch-up that fills the leader's own link for about 2 s can move the leadership.

**Test.** Both cases of `TestSlowLeaderLeavesWhileALaggingVoterReceivesParts` failed before.
