# A scrub stopped a cell that had an intact replica

**Case:** J20.

This was a known cost of [verifying every file](../scrub.md). Each replica that found damage became suspect at once, so two of
them, or one beside a stopped node, left a serving cell without a majority.

**Fix.** A replica that finds damage keeps running. That is safe, because any read of the damage fails its checksum. It waits
for its healthy peers to finish the scrub, and gives any leadership to an intact voter. It stops once the others have an
available majority. It announces that intent before a last probe, so two replicas never both count on the other. A leader takes
no snapshot from a damaged replica while it has another source.

A scrub now verifies the files before it hashes the keys, because Pebble fails a store whose scan reads a corrupt block.

Letting the leader order the rebuilds was not built: a leader of protocol version 3 would never do so, and a new leader would
need the old one's decisions.

**Cost.** The scrub's snapshot keeps obsolete tables for about twice as long. Each snapshot starts with a probe of its sources. A
restart that does not read the damage forgets it until the next scrub. A call or compaction that reads it still stops the replica.

**Tests.** `TestScrubRebuildsTwoDamagedReplicasInTurn`, `TestDamagedReplicaRunsWhileTheMajorityNeedsIt`.
