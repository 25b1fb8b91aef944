# The manual promised that a cutover returns the source after its destination's deletion

**Found by** an independent tester of replication. `bucket delete-standby` ran between the demotion and the promotion. The
cutover exited 1, and the source refused writes until `bucket promote --confirm`, which the message names.

**First decision.** The refusal stayed: "A deleted bucket leaves no record, so the command cannot tell this case from a
destination that was promoted, freed locations and was then deleted." That was wrong. The record of a first partition is never
deleted, and its demotion count outlasts the bucket.

**Fix.** The deletion of a standby stores its generation and demotion count, which `GetBucketStandby` returns for
`deleted_bucket_id`, also once a later bucket has the name. A bucket that was a standby at its deletion, with the count of the
cutover's claim, was never promoted in between. If neither bucket has been recovered since, the cutover promotes its source.
It then copies again, or is refused if the name has other data.

A recovery can have lost a promotion, so that refusal stays. So does the one after the deletion of a second standby with that name.

**Cost.** Up to 20 bytes in the record of a name whose standby was deleted.

**Tests.** Those of `deleted_destination_test.go`.

In a later check, both tests that expect the return of the source failed without it.
