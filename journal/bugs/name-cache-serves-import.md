# A cached bucket name showed the versions of an incomplete import

**Cases:** `hidden-import-served`, `incomplete-import-visible`.

Independent testers of imports and of reads found it. A GET returned a version of an incomplete import while `GetBucket` answered
`NO_SUCH_BUCKET`, once the bucket had returned to a cell that had served it before.

**Cause.** The name cache lets a GET skip the bucket's record. Its entries ended only with an ingestion, because an import arrives as
tables. A move sends a range under 128 KiB as plain writes.

**Fix.** An entry also names the partition's end and the epoch of its span, which every change of owner raises. The leader's
`setState` could have cleared the cache like the other three, but followers read too, and do not run it.

| Way in which rows arrive | Name cache | Bucket, offer and delivery caches | Row and range caches |
|---|---|---|---|
| A write | Needs an existing bucket | Recorded by the evaluation | Below the index: updated by each apply |
| An import | Tables, so a new ingestion epoch | Recorded by its entry | Likewise, or ended by the ingestion |
| A move, split, merge or dispute | The span's epoch and bounds | `setState` | Likewise |
| A snapshot, recovery or cell restore | A new store | A new leader | A new store |

The table is from reading the code. **Cost:** a string and an integer more in one hash per GET.

**Test.** `TestIncompleteImportStaysHiddenInACellThatHasServedItsBucket`.
