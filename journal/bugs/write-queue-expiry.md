# A leader executed writes whose timeout had ended in its queue

**Case:** J31.

**Found by** a profile of an overloaded leader ([event-loops](../event-loops.md)). Up to 4,096 writes per account wait in the
proposal queue, behind admission.

**Cause.** Only admission checked a call's timeout. The attempt's deadline already stopped a late write whose commit deadline the client
had chosen. A write with the caller's own `commit_deadline` was executed however long it had waited, for up to 2 minutes.

**Fix.** The call carries its expiry time into the cell, which refuses a later execution with `OVERLOADED` and `NOT_APPLIED`. The check
follows the lookup of the retained result, so a retry of a committed write still gets that result. The refusal is not retained. A mutation
that returns from a long scan is exempt, because each retry would otherwise repeat a scan that is longer than its timeout.

**Cost.** One clock read per write. A refusal still passes through the log, so it is no faster than a success.

**Tests.** `TestWriteThatExpiresInTheProposalQueueIsRefusedUnlessItHasAResult` and `TestServer_PassesTheTimeoutOfACallToItsCell` failed
without the fix, and `TestRelocationSearchesOutsideItsEntryDuringAMove` without the exemption. All use the simulated clock.

## The delay limit: tried, and still open

Admission does not measure the wait in the proposal queue, so it admits writes that will time out there. The attempt was to refuse a
call that reaches the front after 3.5 s, the initial delay limit. It ran on the simulated clock with the real client and admission, and a
model of the queue in which a refusal takes no time. Each run offered 20,000 calls at 1,000 per second, with a timeout of 5 s.

| Capacity, calls/s | Refusal after | Succeeded | `OVERLOADED` | Timed out (`UNAVAILABLE`) |
|---|---|---|---|---|
| 500 | The timeout | 10,759 | 6,309 | 2,932 |
| 500 | 3.5 s | 11,133 | 6,615 | 2,252 |
| 250 | The timeout | 5,247 | 12,294 | 2,459 |
| 250 | 3.5 s | 4,583 | 13,264 | 2,153 |
| 10,000, after a stall of 4 s | Either | 20,000 | 0 | 0 |

Most timeouts remained, and the slower cell lost 13% of its successes, so the rule was dropped. Admission would have to count the
proposal queue as a backlog of writes alone, which was not built. The known issue is `write-queue-delay`, with
`TestKnownIssueCallsTimeOutBehindAdmission`.

**Rejected.** Removing expired writes from the queue before their evaluation. Only the evaluation shows whether one is a retry that has a result.
