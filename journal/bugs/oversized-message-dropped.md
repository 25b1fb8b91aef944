# A message above 64 MiB was dropped silently

**Found by** an independent tester of roles and limits, with [a large `DeleteObjects`](large-entries.md).

**Symptom.** During a move its entry has 62.6 MB, 7% below the size at which the transport refused the message. The node
ignored that error, so the leader would have repeated the append without end.

**Cause.** A message above 64 MiB was dropped silently.

**Fix.** [Parts](large-entries.md) carry up to 256 MiB. Before protocol version 4, the leader discards such an entry,
ends its term and fails the request with `INVALID_ARGUMENT`. The node logs any message that is too large.

**Tests.** `TestEntryAboveTheMessageLimitCommits`, `TestEntryAboveTheMessageLimitIsRefusedBeforeProtocolVersion4`.
