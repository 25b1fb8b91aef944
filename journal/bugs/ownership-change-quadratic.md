# A change of ownership cost the square of a cell's partitions

**Found by** an independent tester of limits, as a lead.

**Symptom.** With boundaries of 1 KiB, each split took more CPU time the more partitions there were, and leaderships moved.

**Cause.** Each change started the maintenance of every partition. Each of those read the whole ownership record, and compared it with a copy.

**Fix.** Only the partitions whose record has changed get a maintenance. It reads the applied ownership, and the stored one only to confirm that a
partition needs a repair.

CPU time of three nodes per split with its move, in four cells. Both programs ran once, at the same time on the same four cores:

| Partitions after the doubling | 128 | 256 | 512 |
|---|---|---|---|
| Before, ms | 98 | 167 | 384 |
| After, ms | 89 | 132 | 225 |

**What remains** is linear: a change still logs the cell's whole record. One row for each span would need a new format.

**Test.** `TestChangeOfOwnershipStartsTheMaintenanceOfItsOwnPartitionsOnly`.
