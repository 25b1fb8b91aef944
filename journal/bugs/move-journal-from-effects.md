# A write that the journal of a move lacked

**Case:** J5.

**Found by** the design of [moves as tables](../move-tables.md), which accepted it. No write of a release is known to have been lost this way.

**Symptom.** A write that the journal omitted never reached the destination. Only a copy of up to 262,144 keys ended with a digest of the
whole span, so a larger move succeeded without it.

**Cause.** Each command had to wrap its transaction to be journaled, and a range deletion was journaled only if it began in the span.

**Fix.** The journal is derived from the finished effects of each log entry, the same bytes that the stores apply. No command can bypass
it, at any size of span. Tables are the one other kind of effect, and an import is refused while its bucket moves.

A second digest of every span was rejected: it reads both copies again, and still misses a write that follows it.

**Cost.** A leader decodes each entry once more per outgoing move.

**Test.** `TestJournalHasAWriteThatNoMutationMade`.
