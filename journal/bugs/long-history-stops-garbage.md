# One key with a long history stopped the garbage of its span

**Case:** `long-history-stops-garbage`.

**Found by** an independent tester of the limits of size and count.

**Symptom.** With a garbage record of a key that has 5,000 versions of 10,000 parts, every `FetchGarbage` timed out, and no
account's garbage was delivered. `ScanBuckets` timed out for 20 s after the collector had stopped.

**Cause.** The check of a record scans every version and part of its key, and a page could end only between keys. Expired
calls stayed in the queue of long scans and ran in full. Both methods shared the turn of the empty account.

**Fix.**

- The check of a key stops when its page is overdue. If it is the page's first, the leader keeps a `historySearch`, and
  returns an empty page with the same cursor. Later calls continue it. One search covers up to 65,536 records of the key.
- A page takes at most a fifth of its remaining timeout, so the pages of many collectors shrink instead of expiring.
- A call that has expired in the queue does not start, and the scan of a read stops at its timeout. Each method that spans
  accounts has its own turn.

**Why a search over several views is sound.** It reads uploads, then versions, then releases, which is the direction in which a
reference moves. A version also moves between the current row and its own slot of the history, so each call reads both from one
view. A new reference needs an offer, of which the search is told. Two changes break these rules, and remove the bucket's
searches: a restore, and a `PutVersion` that moves the `null` version to a higher slot. The restore had the same gap in the
search for records of format 1, which can cover records that are not yet due. That was found by reading, and not reproduced.

| Option | Why not |
|---|---|
| Skip the overdue bucket | A pass would end without all due records. A key that takes 2 to 5 s worked before, and would need several passes |
| Finish the scan in the background, on one view | The work would outlast its call, and keep the store from deleting files |
| Start a search after a fixed number of rows | With many keys just above it, each page would have one record |
| An index from location to version | Each write of a part would write a second row |

**Cost.** The buckets after such a key wait for its scan, once per pass: about 12 s for 50 million parts. A leader keeps up to 8
searches of about 5 MiB. A further one waits for a slot. An election, a split or a merge in the cell restarts them. So did every move and import at first,
until a tester noted that frequent ones could starve a search. Those now restart only the searches of their own bucket.

**Tests.** `internal/cell/index/history_search_test.go`, and `TestLongScanEndsWithItsTimeout`.
