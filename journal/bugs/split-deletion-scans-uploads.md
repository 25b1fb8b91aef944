# The deletion of a split bucket scanned uploads inside log entries

**Found by** independent testers of limits and of splits, and left open by [the first fix](state-exchange-per-call.md).

**Symptom.** All writes of a cell waited for a scan of up to 100,000 uploads, again for each round of refused `DeleteBucket` calls.

**Cause.** A later partition listed its uploads in the evaluation of a closed state, twice if it refused. The first partition had the
same mistake, which nobody had reported: each call listed its uploads before it learned that another partition refuses.

**Fix.** Up to 16,384 uploads cannot exceed the limit of 16 MiB of keys, so their number decides. More are scanned in the queue of long
scans, once per round and in every partition, before anything is closed. The evaluation uses that result unless the partition has
allocated a sequence since. The first partition asks for the closing before it reads an upload.

| Option | Why not |
|---|---|
| Close first, and scan the closed partition | A first partition of protocol version 5 takes an adopted state for consent |
| Refuse the closing if the scan is outdated | Constant new uploads would starve a deletion that an unsplit bucket performs |
| Store the total size of the keys | A format change, and a migration that scans |

**Cost.** A deletion that succeeds still lists each partition's uploads in its entry, as in an unsplit bucket. A leader evaluates one
such entry at a time. So does a closing with over 16,384 uploads, if a write has followed its scan.

**Tests.** `TestClosingScansNoUploadWithinTheEvaluation`, `TestClosingCountsAnUploadThatFollowsItsScan`, and the flood of
`DeleteBucket` in `test/floods`.
