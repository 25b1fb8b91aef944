# One key with a long history stops the garbage of its span

**Case:** `long-history-stops-garbage`. **Open.**

**Found by** an independent tester of the limits of size and count.

**Symptom.** With a garbage record of a key that has 5,000 versions of 10,000 parts, every `FetchGarbage` times out, and no
account's garbage is delivered.

**Cause.** The check of a record scans every version and part of its key, and a page can end only between keys.

**Options.** None was built. Skipping an overdue key would free the others, but never deliver a key whose scan takes between
1 s and the caller's timeout, which works today. A fix needs a check that continues across pages, and that accounts for the
writes between them.

**Test.** The expected failure `TestOverdueGarbageFetchStopsWithinALongHistory`.
