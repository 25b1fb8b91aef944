# A recovery's plan dated the loss too late

**Found by** a developer's reading of the code, and shown on simulated nodes.

**Symptom.** The plan said that writes since a time may be lost, and the recovery lost a write that was acknowledged before it.

**Cause.** The time was that of the replica's last log entry. A replaced leader can append an entry after its successor has acknowledged
writes. A discarded majority can even commit entries after a later incarnation has.

**Fix.** The time is that of the last entry that the replica knows to be committed. It is unknown for a replica or a backup of an earlier
incarnation, and for a node of protocol version 3, which does not report its commit index.

| Option | Decision |
|---|---|
| Subtract the time after which a leader steps down | Rejected: a paused leader exceeds it |
| Store a time in each fence | Not built: a node keeps only the latest fence, and the loss begins with the first |

**Cost.** The time can be early by one entry, which is up to 4 s in an idle cell. A repeated recovery prints no time.

**Tests.** `TestRecoveryPlanDoesNotTakeItsTimeFromAnUncommittedEntry`, `TestRecoveryPlanDoesNotTakeItsTimeFromADiscardedIncarnation`.
`TestRecoveryPlanNamesTheAffectedBucketsAndTheTime` now writes twice, so that its replica knows of a commit within the same 2 s.
