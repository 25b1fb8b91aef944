# A leader could panic while it delegated a snapshot

An independent tester of the core found it by reading. It was not shown on real processes.

**Cause.** A leader lists the sources of a snapshot, and makes its own checkpoint only when it is the source. That replaces the header's descriptor. If its
copy then failed, and the next source had just been removed, it used a nil member.

**Fix.** That source fails, and the next is tried.

**Test.** `TestSnapshotIsNotDelegatedToARemovedMember`.
