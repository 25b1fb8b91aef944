# An import that older nodes refused was not canceled

**Case:** `import-old-nodes`.

**Found by** independent testers of imports and of bulk tools.

**Symptom.** After a refusal, an existing empty bucket stayed hidden if the nodes were 4b33124.

**Cause.** The command sent no cancellation after `NOT_IMPLEMENTED`.

**Fix.** It sends one.

**Test.** `TestEveryRefusalCancelsTheImport`.
