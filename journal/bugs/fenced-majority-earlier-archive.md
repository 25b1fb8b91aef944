# The recovery of a fenced majority could start from an earlier archive

An independent tester of recoveries suspected this from the code. It was reproduced with a scripted node, not with real processes: the
cell restarted at index 5 instead of 14, and the command succeeded.

**Cause.** `cell recover` archives a majority of protocol version 3 that ignores its fence, and then starts from those archives. It found
them by the sequence of each replica's directory. Sequences restart once a node has no replica of the cell, and a node archives under the
next free one on a collision. The match was then an archive of an earlier recovery or dispute.

**Fix.** The command lists the archives before it archives the replicas. A source must be new, and have the node, incarnation and replica
ID of an inspected replica. A node that fails either listing counts as having no readable archive.

The identity alone was rejected, because a dispute archives an older state of the same replica. Returning the name from `ArchiveReplicas`
was rejected, because these nodes run the previous release.

**Cost.** One more inspection of the archives in this kind of recovery.

**Test.** `TestRecoveryOfAFencedMajorityIgnoresAnEarlierArchiveWithItsSequence`.
