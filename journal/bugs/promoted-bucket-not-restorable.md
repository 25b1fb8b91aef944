# A promoted bucket could not be restored after the loss of its cell

**Found** by a review, and shown by an independent tester of restores. After `cell recreate`, every time of a bucket that had
once been a standby was refused with "has been a standby", also after its promotion.

**Cause.** The check required equal counts of role changes, and a lost record has none.

**Fix.** Only a higher count refuses. The restore gives the bucket the earlier count, so the handover's check and later restores
still see its demotions. It does not date a promotion, which would confirm an owner. A lost record cannot exclude a later
demotion by itself. The handover does, and the restore needs `--accept-unverified-locations` after that recovery in any case.

**Test:** `TestPromotedBucketIsRestoredAfterTheLossOfItsRecord`.
