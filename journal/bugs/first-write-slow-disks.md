# A client's first write needed two commits

**Case:** `first-write-slow-disks`. **Found by** an independent tester with a checker of records. With syncs of 1.4 s, half of the first writes of 40 clients ended with
`OUTCOME_UNKNOWN`, while the writes of an earlier client succeeded.

**Cause.** A client that lacks the span's time sends a deadline that has passed. The refusal, which reports the time, passed through the log.

**Fix.** The leader refuses that deadline without a commit, as it does an attempt that names another clock. The refusal says nothing of earlier attempts, and the next
attempt names the clock, so a deposed leader's time binds nothing. Naming a false clock in the client would also have worked, but that refusal is followed by a backoff, and
earlier clients would not gain.

**Cost.** A new client's repetition of a request ID gets its result with the second attempt instead of the first.

**Test.** `TestFirstWriteOfAClientNeedsOneCommit`.
