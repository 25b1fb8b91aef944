# `--relabel` took the bytes from a source that still referenced them

**Case:** `relabel-breaks-live-bucket`.

**Found by** a review of the manual's and the journal's caveats.

**Symptom.** After an import beside the live bucket and `--relabel`, the live bucket's downloads failed, and the copy's
deletions freed its bytes.

**Cause.** A label had one owner.

**Fix.** A label lists several owners, and the last release frees the blob. A repeated garbage record finds its owner
gone. `--relabel` drops an earlier owner only if `ResolveLocation` shows that it has lost the reference, since it would
never release it.

**Options.** A hard link and `UpdateObjectLocation` would keep one owner per blob, but a recovery or restore can undo
that call.

**Cost.** One more call per relabelled blob. An older gateway knows only the first owner of a label, so it must not run
on that directory again.

**First attempt.** It resolved with the label's bucket ID, which an import under the same name changes, and took
`NO_SUCH_BUCKET` for a lost reference. An independent tester of the fix lost a live source's bytes that way. The present
bucket of that name is now asked.

**Test.** `TestRelabelGivesBlobsToAnImportedBucket`, which had asserted the failed download, and
`TestDeletionOfAnImportedCopyKeepsTheBytesOfItsSource`.
