# A follower missed the last deletions of a deleted source

**Found by** the lead, when the fix of [expired-hold-not-renewed](expired-hold-not-renewed.md) moved the times of the holds.

**Cause.** If a hold was due between a bucket's deletion and the read of its last changes, `NO_SUCH_BUCKET` ended the attempt.
No later attempt reads the feed of an absent bucket, so the standby kept deleted versions. The same early end presumably let
the mutant `DeletedStandbyKeepsItsFeed` survive.

**Fix.** A follower continues after that error, because a hold ends with its bucket.

**Test.** `TestFollowerResynchronizesAfterLostChangesAndAnImport` failed in 96 of 96 runs before the fix, and in none of 160
after it. The mutant is detected again.
