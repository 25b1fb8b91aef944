# A completion that omitted most parts logged all of them

**Known as** `largest-entry-election`.

**Found by** a test of entry sizes, and again by [the floods](../method-costs.md).

**Symptom.** A completion of 1 of 10,000 parts with keys and locations of 1 KiB was an entry of 42 MB, or 84 MB during a move. It could change
the leader. Admission charged it as one lookup. Fifteen such completions at once delayed another account's call by 5.1 s.

**Cause.** Each omitted part was deleted and became a garbage item of its own, which logs the key three times.

**Fix.** If more than 16 parts and more than half are omitted, the listed ones move to a new sequence. The others stay where they are, unread,
and one garbage item names them, as after an abort. No format changes.

**Cost.** Such a completion rewrites its listed parts. The largest completion now lists half of its parts: 42 MB during a move, and charged
for 5,000 parts. In the flood, the other account's slowest call took 75 ms.

**Not fixed.** The largest `DeleteObjects` still has 65 MB during a move. Nobody has reported an election from it.

**Tests.** `TestSparseCompletionCostsOnlyItsListedParts`. `TestJournalRecordOfTheLargestCompletionFitsInAMessage` now lists half of the parts,
because its former request is no longer large. Its assertions are the same.
