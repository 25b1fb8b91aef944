# Commands took effect without an audit record on a full disk

**Found by** an independent tester of clients (`audit-log-on-full-disk`). After another program had filled every disk, 34 to 36 of 40
accepted `limit set` commands were in no audit log. A partial line was joined with the next record.

**Cause.** The log ignored a failed write, so that commands would work on a full disk.

**Fix.** A failed write refuses the call, like a stalled one. The unwritten bytes stay in memory and precede the next line. So that
commands still work, the file keeps 4 MiB allocated after its end.

**Cost.** 4 MiB per node. A node whose disk has failed, or has used up that space, refuses commands, which turn to another node. On a
file system that copies on write, the allocation may not hold.

**Tests.** `TestFailedAuditWriteRefusesTheCallAndLosesNoLine` failed without the fix. `TestAuditFileHasAllocatedSpaceAfterItsEnd` covers the reserve.
It first built its own appender, so it could not notice a node that used the plain file. It now opens the log as a node does. It failed with the plain
file, without the reserve at the start, and without the renewal after a write.
