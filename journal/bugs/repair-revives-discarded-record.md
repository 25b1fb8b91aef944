# A second torn write completed a discarded record

**Found** by an independent tester of the log, on real processes. The [parity](lost-last-record.md) had widened it, and cc5e1e73 has it too.

**Symptom.** A power loss tore a write of a log. The restart discarded it, and acknowledged three writes through the journal. After a second torn write, those three were gone.

**Cause.** The restart continued the segment at the same offset, with the same salt and record number. The second write began with the same journaled operations, and so supplied a
block that the first lacked. The first record was then valid, and its link made the journal's later operations look obsolete. The developer of the parity had seen that a record can
return, and had judged it harmless, overlooking the writes that reach only the journal.

**Invariant: no write goes to a segment that has enough of a discarded record to complete it.** A later write cannot supply that record's header. The parity could, so a record now ends
with a trailer that has the salt and a random number. `Open` starts a new segment if it finds the salt after the last record, or an invalid block of a slot.

| Option | Verdict |
|---|---|
| A new segment at each restart | Three syncs per log, which [had slowed restarts](../log-journal.md#slow-disks) |
| A new segment if any byte after the last record is not zero | Always true of a recycled file |
| Discard a record that lacks the journal's operations | After a failed commit, a synced record can lack some |
| Never restore a header that looks intact | The second write can spare the header's block |

The tester also noted that a file which has lost its last block made the record pass for torn. `Open` now reads one block of zeros beyond the end.

**Cost.** 16 bytes in each write of whole blocks, and three syncs at a restart after a torn write.

**Tests.** `TestJournal_SecondTornWriteDoesNotCompleteADiscardedOne` and `TestLastRecordSurvivesTheTruncationOfItsLastBlock`. The tester's script passes with either set of torn
blocks, and with its control, once its requirement that both writes have one offset is removed.
