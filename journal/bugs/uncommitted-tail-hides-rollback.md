# Uncommitted entries hid a rollback in place

**Found by** an independent tester of [the witnessed marks](witnessed-marks.md) (`uncommitted-tail-hides-rollback`).

**Symptom.** A deposed leader with eight uncommitted entries was snapshotted, acknowledged a PUT as a follower, and was reverted. It passed the
check, and the PUT was lost in 5 of 5 runs, although every witness had its mark.

**Cause.** A mark had only an index, which the discarded entries reached.

**Fix.** A mark also has its entry's term if that is the reporting leader's, and a log that ends in an earlier term fails the check. An entry of an
earlier term needs none: every voter that has helped to commit it also has an entry of the leader's term.

The marks in a node's own directory have no term either. They guard against one restored replica directory, which the storage ID reveals too.

**Cost.** 8 bytes per mark.

**Test.** `TestUncommittedEntriesDoNotHideARollback` failed without the comparison of terms.

## An election erased the term

An independent tester of this fix lost the write again, in 4 of 6 runs (`election-erases-mark-term`). A new leader reported its first entry before it served,
so without a term, and the witness replaced the earlier mark with that one. The leader now takes the term from its log, and a witness keeps the highest
term of an incarnation. `TestMarkWithoutATermKeepsTheTermOfItsIncarnation` failed without the second change. `TestMarkOfALeadersFirstEntryHasItsTerm`
failed 20 of 20 runs without the first. It needs a slow log: an entry that commits within 10 ms of the election is reported only once the leader serves.
