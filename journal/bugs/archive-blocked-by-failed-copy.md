# A replica whose log directory was damaged could not be archived

**Found** by the developer of the [log journal](../log-journal.md#archives), who listed it as a limit.

**Symptom.** If a log could not be read, and the copy of the journal could not be written beside it, the replica stayed in place. Its node could then not take part in the cell's recovery.

**Cause.** The journal may change only if no archive depends on it, and the copy was the only way to end that dependence.

**Fix.** The journal pins the stream instead, which takes no I/O, and the replica is archived. The stream gets another name, because a new replica can reuse the directory's.
An unreadable journal pins it when it loads, and is not discarded meanwhile. The next start completes the archive before it changes the journal, as it does for an operator's archive.

**Cost.** Up to 64 KiB in the journal. If the directory is still damaged at the next start, the node runs without its journal until the archive is deleted, and logs that.

**Test.** Two more cases of `TestReplicaThatIsArchivedDuringReadErrorsStaysReadable`.
