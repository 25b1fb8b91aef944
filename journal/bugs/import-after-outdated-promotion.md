# An import accepted a freed location after the promotion of an outdated copy

> **Superseded** by [unverified-imports](../unverified-imports.md).

**Found by** an independent tester of the operator's tools (`import-after-accepted-loss`).

**Symptom.** The source exported a key, deleted it and freed its location. Its copy was promoted with `--accept-freed-locations`, and then
imported that export without `--confirm-bytes-exist`.

**Cause.** The flag skipped the check of the sources, so the promotion [recorded no loss](import-freed-after-recovery.md).

**Fix.** The check always runs. If it fails and the flag is set, the retention settings get the time, and an import applies it to every span.
The settings keep the latest such time through merges, recoveries and restores.

An entry in each cell's log, as in a resumed `init`, was rejected: a cell that is down would miss it. The settings reach that cell later, in
the entry that resumes its garbage.

**Cost.** With the flag too, the command lists the marks of each source, and waits up to 20 s for one that does not answer.

**Tests.** `TestImportRefusesEarlierVersionsAfterAPromotionHasNeededFreedLocations`, `TestUnneededAcceptanceOfFreedLocationsRefusesNoImport`.
