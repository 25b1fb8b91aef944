# A lifecycle deletion relied on facts that its commit did not check

**Case:** `lifecycle-deletes-recently-current`, `lifecycle-without-condition`.

**Found by** an independent tester who followed up leads, and a review of the manual's and the journal's caveats.

**Symptom.** A version that was current seconds earlier was deleted under `NoncurrentDays` 30: 2 of 65 keys in one run.
The count of newer versions, the loneliness of a delete marker and the abort of an upload had no condition either.

**Cause.** `if_noncurrent` holds again after any overwrite, while the age was that of a successor which had been
deleted.

**Fix.** A deletion names its successor and the newer noncurrent versions by write ID, and can require an only entry. An
abort takes the configuration revision. Each is a point lookup. The worker sends a key's deletions oldest first and
holds them until the key ends, because their conditions name newer entries. `if_noncurrent` stays.

**Options.** A count that the cell computes would scan histories over tombstones. One list that includes the latest
entry would never pass for a key that is overwritten all the time in a suspended bucket. Judging each entry against the
entries that the pass keeps needs no order, but expires early if a locked successor has a later time, as after an
import.

**Cost.** Up to 4,000 more lookups in a request, which admission charges; with 100 kept versions a batch has 40
deletions. A key with over 1,000 due entries leaves one per 1,000 to the next pass. Nodes of the previous release answer
`NOT_IMPLEMENTED`, so expiry waits for their upgrade.

**Test.** `TestDeletionDependsOnTheOtherEntriesOfItsKey`, `TestAbortDependsOnTheConfigurationRevision`, and the property
test `TestLifecycleExpiresExactlyWhatTheModelFindsDueAtCommit`. That fails without any one of six conditions, and with
the newest deletion first. Its first generator missed the absent tag condition, and now changes tags more often. With
`-lifecycle-trials 1500`, 9,141 entries expired and 9,480 deletions were rejected. Of ceph/s3-tests (5b39871, with
Debian's boto3 1.26), the same 343 pass before and after, 34 of them of lifecycle.
