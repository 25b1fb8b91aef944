# An export with large write IDs could not be imported

An independent tester of clients imported the largest accepted `writeId`, 2^53. Later writes continue from it, so the
next export was refused. A limit of 2^62 only moved the problem, as any fixed limit does while imports keep write IDs.

A second cause made it reachable without invented IDs. A bucket whose IDs were over a second ahead of the clock took a random step of about
8 million for every write, and so never caught up. After the import of a recovered bucket, or a clock that went back, 10,000 writes per second
would have reached 2^62 in under two years, and negative IDs in under four.

**Fix.** A bucket stores its lead as an offset, from protocol version 4. Its IDs then advance by one per microsecond, and jump in a recovery like
those of other buckets. The limit is 2^60 plus 1,024 per microsecond of the wall clock, which grows faster than those IDs and ends at 5.4e18.
An ID above it is refused, with the remedy of removing `writeId`.

| Option | Verdict |
|---|---|
| Accept any ID, and renumber the large ones | Rejected: an import must keep `writeId` |
| Steps of one above the clock | Rejected: a recovered bucket would count through its lost IDs again |

**Limit.** The clock decides only for IDs above 2^60, over 200 times those of a recovered cell. A recovery adds up to 100 years of IDs at once. If
a bucket was imported within 0.1% of the limit and is then recovered, its export is refused for about five weeks.

**Tests.** `TestWritesAfterTheLargestImportedWriteIDCanBeImported`, `TestSequencesAfterAnImportAdvanceAndJumpWithTime`,
`TestWritesAfterALargeImportedWriteIDCanBeImported`.
