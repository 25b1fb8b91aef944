# An export to /dev/stdout replaced the redirected file

**Found by** an independent tester of clients (`export-dev-stdout`).

**Symptom.** `bucket export BUCKET /dev/stdout >> FILE` left only the last export in FILE. Through a pipe, the summary line followed the data. 2a452cb has it.

**Cause.** `replaceFile` resolved the link and renamed a new file over its target.

**Fix.** A path that names the same file as the standard output is treated as `-`. The reproduction and its control pass.

**Cost.** None.

**Test.** `TestExportToThePathOfStandardOutputAppendsOnlyData` failed without the fix.
