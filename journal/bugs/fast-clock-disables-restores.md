# A fast clock of the control leader ended every restore

**Case:** `fast-clock-disables-restores`.

An independent tester of the operator's tools found it. With the control leader's clock 30 days ahead, `backup enable` with a longer window
exited 0. For 29 days no bucket could then be restored and no routing map was backed up, while `status` was `HEALTHY`.

**Cause.** That one clock dated the earliest restorable time, which nothing may lower, because garbage from before it can be freed.

**Fix.** A change of the settings uses the median of the nodes' clocks, as [a recovery](recovery-clock-ends-restore-window.md) does. A clock
within 100 ms of the median stays as it is, so that a correct one keeps its order with the cells' clocks.

The first version took the faster of two middle clocks. An independent tester of restores showed that one fast follower then decided in a region of
three nodes with one down (`even-median-takes-fast-clock`). The local clock now changes only if most readings disagree with it in one direction:
`TestOnlyAMajorityOfClocksCorrectsTheLocalOne`.

If most clocks are wrong alike, no process can tell. The window then still starts late.

**Cost.** One more call to each node per change of the settings.

**Test.** `TestFastClockOfTheControlLeaderDoesNotEndTheRestoreWindow`.
