# A fast clock made the control cell forget each new move

**Found by** an independent tester of the core. After 64 moves had ended under a control leader whose clock was a day ahead, each `bucket move` succeeded and exited 1 with
`no running or recent move`. Splits could no longer see that their move was canceled.

**Cause.** The state kept the 64 moves with the latest wall time.

**Fix.** A move that ends goes to the end of the list, and the first ones are dropped. `move list` therefore shows ended moves in the order of their end. The cooldown of a bucket and the
timeout of a stalled copy had the same dependence, and now use the distance from the start time, as the other timeouts do.

**Test.** `TestForgetOldMovesKeepsRunningAndRecentlyEndedOnesWithAnyClock`.
