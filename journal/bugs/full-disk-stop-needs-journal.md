# A node exited 0 although a replica still needed the journal

**Case:** `full-disk-stop-needs-journal`.

An independent tester of the log journal found it. After SIGTERM on a full disk, a copy of the replica's directory was unreadable,
although the manual calls the directory of a stopped replica complete.

**Cause.** Closing a log adds its journaled writes to its own files. That write can fail, and the node only logged it.

**Fix.** After it has closed everything, the node lists the replicas that still have a stream in the journal. If there is any, it names
them and exits 1. No write is lost, since the journal has them, and the next start with free space completes the log.

No design can always finish that write: a disk that has failed takes none. Space that is reserved for it would cover only `ENOSPC`.

**Test.** `TestShutdownFailsIfAReplicaStillNeedsTheJournal`.
