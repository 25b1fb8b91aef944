# The damage of one file spread to concurrent downloads

**Cases:** `damage-spreads-to-snapshots`, `damage-spreads-to-segments`, `damage-spreads-in-region-restore`.

**Found by** an independent tester of object stores and access.

**Symptom.** One flipped bit in an S3 backup made `cell restore` and `init --from-backup` discard intact files, and
advise the loss of the whole cell.

**Cause.** The first error of a group of downloads is the cause of the group's context, and `net/http` fails the other
bodies with that cause. Their errors then matched `ErrDamaged`.

**Fix.** Every call of the store drops the cause of its context, so the leader's merge, repair and expiry are covered
too.

**Test.** `TestDamageOfOneBlobDoesNotSpreadToConcurrentReads`.
