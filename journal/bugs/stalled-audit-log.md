# One stalled disk hung `garbage pause`

**Found by** an independent tester of the core. With one data node's file system frozen, 7 and 11 of 24 `garbage pause` commands
printed nothing for 60 s. With the control leader's frozen, `limit set` failed after 30 s, although another node led within a second.

**Cause.** The command chose the first endpoint that answered an unaudited call. That node then wrote `audit.log` before the
handler, without a timeout.

**Fix.** A write of the audit log times out after 2 s, and later ones fail at once until it returns. The node then refuses the call
before any effect. Commands for the control cell already follow such a refusal, and the others now try the remaining endpoints.
Running the call with a queued record was rejected: a crash could then hide it.

**Tests.** `TestCommandLeavesANodeWhoseAuditLogIsStalled`, `TestAuditLogResumesAfterAStall`.

**A regression.** An independent tester of this fix found that it dropped every line during a stall: 1 of 8 remained. Such lines now wait in
memory, and `TestAuditLogResumesAfterAStall` counts them.
