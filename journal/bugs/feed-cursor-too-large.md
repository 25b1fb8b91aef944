# A reader's own cursor was too large

**Case:** `feed-cursor-too-large`. **Found by** an independent tester of limits. With 1,024 partitions whose boundaries had 1,024 bytes, `ReadChanges` rejected its
own `next_cursor` of 2.1 MB. With 512, the replicator's checkpoint was too large.

**Cause.** Each segment has both boundaries in full, and the limit of a call to one cell also applied to a caller's whole cursor.

**Fix.** The client compresses a cursor whose keys exceed 256 KiB, which removes the second copy of each boundary and their common prefixes. Such cursors can still be
concatenated. It accepts 16 MiB before compression, which is 7,000 such partitions, and then names the remedy of reading ranges separately. The cursor of the case has
under 64 KiB, and one with 1,000 random letters in each boundary under 768 KiB.

| Option | Decision |
|---|---|
| Name a boundary by a hash, or by its index in the map | A merge removes it from the map, and the cursor must still divide the keys there |
| Give idle neighbors one position | It does nothing for partitions that all have writes |
| Compress every cursor | A follower of 8,192 cells would pay for it with each page, and an earlier router would refuse them all |

**A second cause.** The case then showed that the replicator copied one key every 6 s. Its first window of an export of 1,024 partitions took longer than a chunk's 2 s,
so each chunk ended after one key, and the next read the window again. A chunk whose windows take over a second now gets as long again to compare them.
`TestCopyOfManyPartitionsReadsItsExportOnce` failed before.

**Cost.** One compression for each page of such a reader. A router of the previous release refuses a compressed cursor.

**Tests.** `TestCursorOfAThousandLongBoundariesIsCompressed` and `TestCompressedCursorOfNoOrTooManyBytesIsRefused`.
