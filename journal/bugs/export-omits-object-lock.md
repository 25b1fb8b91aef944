# An export had locked versions, but not the bucket's Object Lock

**Case:** `export-omits-object-lock`.

An independent tester of imports and exports found it. If Object Lock was enabled between two snapshots of an export, the command
exited 0, and the import refused its file.

**Cause.** The file had the settings of the first snapshot. Suspended versioning that was enabled meanwhile had the same effect.

**Fix.** A snapshot with a higher configuration revision states its settings again, with that revision, and the import takes the
lines with the highest. Lines of one revision must still agree, so concatenated files are checked as before.

| Option | Verdict |
|---|---|
| Write the settings in the last line | It changes every file, and the last partition can lag behind an earlier one |
| Fail the export | A legal export would never finish on a bucket whose settings change often |

**Cost.** cc5e1e73 refuses such a file if its first line has settings too.

**Test.** `TestExportHasTheNewestSettingsOfItsSnapshots`.
