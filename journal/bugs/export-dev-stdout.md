# An export to /dev/stdout replaced the redirected file

**Found by** an independent tester of clients (`export-dev-stdout`).

**Symptom.** `bucket export BUCKET /dev/stdout >> FILE` left only the last export in FILE. Through a pipe, the summary line followed the data. 2a452cb has it.

**Cause.** `replaceFile` resolved the link and renamed a new file over its target.

**Fix.** A path that names the same file as the standard output is treated as `-`. A second tester showed the same loss with `/dev/fd/3`
(`export-replaces-descriptor-file`), so an export appends to the path of any descriptor. Both reproductions and their controls pass.

**Cost.** None.

**Tests.** `TestExportToThePathOfStandardOutputAppendsOnlyData` and `TestExportToAFileDescriptorKeepsTheEarlierContent` failed without the fix.
