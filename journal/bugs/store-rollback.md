# A backup store that is rolled back

**Cases:** `store-rollback`, J7.

**Found by** the developers, who had listed it as a limit.

**Symptom.** A restore of the region can reference freed locations.

## What no fix can cover

Take one run in which the region is destroyed at time T, and one in which it runs on, frees locations and is destroyed,
and the store returns to T. A restore at the same later time reads only the store and its clock, which are equal in
both. It must succeed in the first run, so it succeeds in the second. The index never calls the data plane, which alone
knows what it has freed.

*Failed attempt:* require `--accept-freed-locations` for a backup that is older than its window plus the grace period.
That refused the first version of the test. It passed a rollback that also hides a shorter window, which the test now
does. It would also refuse every exact restore that begins a window after the loss, and so make routine a flag that
disables the checks with evidence.

**Test.** `TestKnownIssueRestoreFromARolledBackStoreReferencesDeliveredGarbage` has the expected failure.
