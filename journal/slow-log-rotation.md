# Changing log segments without stopping the writes

**Problem.** With [the transfers fixed](slow-disks.md), 24% and 7% of the writes still failed at syncs of 1.1 s. An earlier soak had commits of 20 s at syncs of 0.9 s.

**Cause,** from reading the code, and confirmed by the fix. The one writer of a log also did all of this, on all replicas of a cell at about the same time, because their logs have equal sizes:

| Step | Consecutive syncs |
|---|---|
| Waiting for the spare, which is filled with zeros in pieces of 512 KiB | Up to 8 |
| The new segment's header, its name and the marker | 3 |
| A truncation, with one sync of the directory per freed segment | Up to 4 |

A buffered sync is a write and a flush, each of which waits in the queue. Eleven of them explain 20 s. A slow disk also makes the records large, so the spare, which was begun when half of the segment was left, was late.

| Option | Verdict |
|---|---|
| Different segment sizes on each replica | Rotations of several seconds would still overlap, and it does not help with a voter down |
| Name the next segment in advance, and put the link to its predecessor in its first record | A new format, with both paths kept during an upgrade |
| Keep writing to the old segment during the rotation, and copy those records | 6d4c551 would take the result for corruption after a crash |
| No rotation while the disk is slow | Segments without a bound |
| **Overlap each of the three syncs with one record** | Chosen. The header follows from the last record before that is written. The format is unchanged |

A late spare no longer blocks: records extend the segment by up to 16 MiB. A spare is begun when room for 16 records is left, and holds at least 16. Truncation runs beside the writer.

**Result.** No write failed in three windows of 20 s, and the slowest took 3.2 s. The parts were not measured separately. A unit test with syncs of 1 s requires every `Sync` to take exactly 1 s.

**CPU.** Three nodes on a tmpfs took 7,200 writes/s. In eight alternating pairs on a busy machine, a call cost 198 to 216 µs before the rule and the rotation (median 205), and 192 to 223 µs after them (median 214).
The new build was slower in all three pairs that ran it second, and in three of the five that ran it first, two of those by under 1%. A cost of a few percent is therefore not excluded.

**Cost.** The marker is durable before a segment's second record is acknowledged, and no longer before its first. The loss of a segment with one record, together with a power loss, thus looks like a torn write, as damage to the last record already did. Three records
per segment take the blocking path instead of two, and more while a spare is late. Segments end up to one record earlier.
