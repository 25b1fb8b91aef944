# A replica without a log mark was trusted

**Case:** `restored-suspect-replica`.

An independent tester of disks damaged a replica, started its node once, and then restored an old copy of that replica's directory.
The copy and a lagging replica elected a leader, and 5 of 5 acknowledged objects were lost.

## Cause

The generation file dropped the mark of a suspect replica, and a replica without a mark passed the check. A mark was also lost by a
start without the directory, by a start on an empty disk, and by a generation write that was torn between its two checksums.

## Fix

A replica runs only if it has the mark of its cell. It gets one durably before its directory gets its name, and loses it when it becomes
suspect or is removed. A torn write falls back to the other file. Earlier releases ran replicas without marks, so a list of marks now includes
a sentinel, and only a list without it is completed from the stored replicas.

Keeping the marks of suspect replicas was the first idea. It fails after a rollback of the whole disk, whose marks are as old as its
replicas, and the marks of removed replicas would accumulate.

## Cost

One more sync for each created replica. Restoring the files of a suspect replica no longer revives it; `cell recover` still can.

## Tests

`TestOldCopyOfOneReplicaIsSuspectAfterAnInterveningStart` and `TestWriteThatIsTornInItsLogMarksLeavesThePreviousMarks`.
