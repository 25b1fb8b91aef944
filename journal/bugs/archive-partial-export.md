# `cell export-archive` exported the unfinished copy of a move

**Case:** `archive-partial-export`.

**Found by** independent testers of imports and of bulk tools.

**Symptom.** `cell export-archive` exited 0, and 25,091 of 30,000 objects lacked parts.

**Cause.** It read the unfinished copy of a move, and counted only versions.

**Fix.** It refuses such a copy and names the source cell. Every export counts each version's parts.

**Tests.** `TestCopyOfAMoveIsCompleteOnlyAfterItsActivation`, `TestExportFailsForAVersionThatLacksAPart`.
