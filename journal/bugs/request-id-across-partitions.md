# A request ID that is reused in another partition goes undetected

**Case:** `request-id-reuse-undetected`. **Found by** an independent tester of split buckets. Two PUTs of different keys with one `request_id` both succeeded,
although the manual promised `INVALID_ARGUMENT` within a bucket.

**No fix exists.** Let key `a` be in cell A and key `z` in cell B. In one history, a PUT of `a` with the ID X is acknowledged. In the other, it is never sent.
A is then lost, and a PUT of `z` with X arrives. A write to `a` may not need B, so in both histories B can have been cut off from A throughout, and the second PUT
can come from another client. B's state and messages are then the same in both. It must accept the PUT in the second history, because the loss of A may fail
only A's keys. So it accepts it in the first.

A home partition for each ID has the same flaw: the loss of its cell would fail writes to all keys.

**Consequence.** Each of the two requests takes effect once, and a retry of each gets its own result. Only the diagnosis of the caller's mistake is missing.
The manual now scopes that check to a partition.
