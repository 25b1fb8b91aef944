# Recovered versions lost their bucket, versioning or Object Lock

**Found** by independent testers of restores. In `recovered-split-loses-lock`, a recovery left locked versions in a deleted
bucket, and a plain `DeleteObject` in the next one destroyed them. In `merge-unversions-history`, a merge left a history in an
unversioned bucket, where a GET returned an older version.

**Cause.** A repaired partition judged a received state by its empty record, not by its rows. A partition with a history
suspended versioning for itself, without a new revision, so the merge saw equal states.

**Invariant: the bucket of a partition with versions exists, and has the settings that they need.** A repair without a record
derives those needs from the rows. A partition whose adopted state lacks one amends it under a higher revision, which all others
adopt. That also covers a single version with an ID, which has no history. A merge amends a versioning that protocol version 5
has stored for one side only; refusing it would have blocked that merge for ever.

**Cost.** Such a repair scans the versions a second time, up to the first lock. Rows without a lock do not bring back
Object Lock, because nothing shows that the bucket had it.

**Tests:** `row_requirements_test.go` in `internal/cell/index`.
