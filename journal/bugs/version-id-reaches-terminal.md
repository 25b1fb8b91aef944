# A version ID reached the terminal unescaped

**Case:** `version-id-reaches-terminal`.

**Found by** an independent tester of the operator's procedures.

**Symptom.** An imported ID cleared the screen and forged rows of `object list --versions`.

**Cause.** Five outputs and the index's messages omitted the escaping. JSON also passed DEL, C1 and bidirectional
controls.

**Fix.** Those fields are quoted. All results and the standard error also pass a writer that escapes control characters
as `\uXXXX`, so a forgotten field can at most break a line. An export to the standard output is data, and is unchanged.

**Cost.** One scan of the output.

**Test.** `TestUsersTextCannotControlATerminal`, `TestRejectionQuotesAVersionIDThatCouldBreakALine`.
