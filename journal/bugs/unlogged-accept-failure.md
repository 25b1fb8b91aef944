# A failed accept left no log record

**Found by** an independent tester of the core, with [a leader that had no free file descriptor](hung-listener-keeps-leader.md).

**Symptom and cause.** The accept loop retried without a record, so the log did not say why the node answered no new connection.

**Fix.** Each listener of a node or router logs `failed to accept a connection` with the error, at most every 10 s.

**Test.** `TestLoggingListener_LogsFailedAcceptsAtALimitedRate`.
