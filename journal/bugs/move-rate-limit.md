# A move with a rate limit never ended

**Case:** `limited-move-never-ends`.

An independent tester of the control plane moved 10 objects at 16 KiB/s while another bucket of the cell took a few hundred
writes per second. The move copied nothing for as long as the load lasted.

**Cause.** The cursor first passes the retry results of the whole cell, and every page counted against the limit. New pages sort
last, so the cursor never overtook them. The moved bucket's own writes had the same effect.

**Fix.** Only the span's results from before the attempt count. A round still scans at most one batch of pages, and yields to calls.

Skipping the new pages would lose them, because the journal covers only the keys that are behind the cursor when they are written.

**Cost.** The retry results of live writes, about 70 bytes each, exceed the limit as the writes themselves do.

**Tests.** `internal/cell/move/rate_limit_test.go`. `TestJournalIsTrimmedWhileRetryResultsAreCopied` relied on the bug to stay among
the retry results, and now writes them before the move.

## Live writes beyond the cursor

An independent tester of the core then found that a move at 64 KiB/s never ended beside 400 PUT/s with ascending keys, or
with overwrites, whose garbage records ascend. The cursor paid for every key that it met, also for those written since the
start, and its progress kept the move from being canceled.

A key does not tell its age, but the journal has every live write. The sender now adds the bytes that those wrote beyond
the cursor to a credit, and copies that many bytes of tables without pacing. It thus pays at most for the data that existed
at the start of its attempt. **Cost:** older data can be copied faster than the limit, by at most the rate of the live
writes, which the destination receives anyway.

`TestMoveEndsAlthoughLiveWritesExceedTheRateLimit` fails without the credit, and if live retry results count. It replaces
`TestRetryResultsOfLiveWritesDoNotUseTheRateLimit`, which required only some progress, and a move that was still running.
