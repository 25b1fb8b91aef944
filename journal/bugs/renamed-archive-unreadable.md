# An archive with a name of the operator's choice became unreadable

**Case:** `renamed-archive-unreadable`.

An independent tester of the log journal found it. A crashed replica that was moved to `archive/cell-001.1.before-restart` could be
exported until the node started, and never afterwards.

**Cause.** Before it uses its journal, a node completes the logs in its archive, but it listed only names of the form `CELL.N`.

**Fix.** It completes every directory below `archive/` that has a log, to a depth of 8.

**Cost.** A start lists the directories of the archive.

**Test.** `TestArchiveWithAnyNameSurvivesTheNextStart`.
