# The import refused a long exported line

**Case:** `export-line-too-long`.

**Found by** independent testers of imports and of bulk tools.

**Symptom.** The import refused a line of 37.8 MB.

**Cause.** Its limit did not allow for JSON escapes of 6 bytes.

**Fix.** The limit is 48 MiB instead of 32.

**Cost.** The import's line buffer grows by 16 MiB.

**Test.** `TestLongestExportedLineCanBeRead`.
