# A node waited for the reader of its log

**Found by** an independent tester of the core. With a full pipe as one node's standard error, a moving bucket refused writes for the whole 30 s of the test. With that of the control leader, every
command timed out, and no other node took over. `status` was healthy in both. cc5e1e73 did the same. It probably explains the control node that once stayed silent after SIGCONT, whose harness had filled its pipe.

**Cause.** Each line was written by the goroutine that logged it, also under a lock of Raft, and after the timer of a move's fence had been stopped.

**Fix.** Nodes and routers append their lines to a backlog of 4 MiB, which one goroutine writes. Beyond it they drop lines, and log the count afterwards.

| Option | Decision |
|---|---|
| Move each line out of its lock | A rule for each case, which the next line breaks |
| Wait up to a timeout, as the audit log does | A reader that is merely slow would still delay every lock. An audit record must precede its call, and a log line need not |
| A non-blocking descriptor | The flag is shared with the parent process, and a file on a stalled disk ignores it |

**Cost.** A line of the last microseconds before a SIGKILL or a panic can be lost. A regular exit waits up to 1 s for the backlog.

**Tests.** `TestNodesServeAndMoveABucketWhileNobodyReadsTheirLogs`, in which no node started before the fix, and `TestBackgroundLogKeepsTheOrderAndCountsWhatAStalledReaderMisses`.
