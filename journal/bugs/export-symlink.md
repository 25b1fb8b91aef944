# A failed export to a symbolic link emptied the earlier export

**Case:** `export-symlink`.

**Found by** independent testers of imports and of bulk tools.

**Symptom.** A failed export to a symbolic link emptied the earlier export.

**Cause.** A link was opened like a pipe, with `O_TRUNC`.

**Fix.** Its target is replaced atomically.

**Cost.** An export through a link needs write access to the target's directory.

**Test.** `TestTargetOfALinkIsReplacedOnlyByACompleteExport`.
