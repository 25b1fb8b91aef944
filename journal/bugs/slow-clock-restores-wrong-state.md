# After a recovery, a leader's slow clock made a restore return another state

**Case:** `slow-clock-restores-wrong-state`.

An independent tester of the operator's tools found it. A node led a recovered cell for 8 s with a clock that was an hour behind. A restore
to a time before the recovery then exited 0 with the state at the clock's correction.

**Cause.** That leader's snapshot was dated before the requested time, and its log jumped across it. Both searches for a log that passes the
time without a jump looked only within one incarnation, to avoid the logs of discarded replicas.

**Fix.** An incarnation that the store dates after the requested time does not have that time's state, so its snapshots are left out.
Discarded replicas matter only from that date on. If the earlier log ends before the time, the restore is refused, as it is without the slow
clock. The exception is an incarnation whose own log passes the time without a jump while no earlier one does: cc5e1e73 can have dated it by
one fast clock.

My first fix only extended the two searches after a jump. It failed with a clock that was 40 s behind, and so showed the time a second time.
A first version of the test had the slow clock for 2 s, and passed without any fix.

**Test.** `TestSlowClockOfALaterIncarnationDoesNotChangeARestore`.
