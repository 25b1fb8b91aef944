# Two bugs of replication that remain open

Each was known before, and has an expected failure in `replication_known_issues_test.go`. The designs below were compared by
reading the code. None was built, so none is a failed attempt.

## late-putversion-revives-deletion

A retry with the same request ID returns its first result, and `commit_deadline` bounds a delayed call. What remains is a
new call after the deletion, and two callers send the same bytes:

1. A copier repeats an old change, and the version must stay deleted.
2. A user returns a deleted version from an export or a standby, and it must exist again.

A tombstone would refuse the second, which is the remedy after a recovery of a source. So it needs a new field that tells the
two apart. It also needs a row for each deletion in every bucket, because a bucket's first `PutVersion` can be the late one,
and nothing bounds its age. A standby's writer ID already gives the first caller that protection without rows.

## demotion-drops-garbage

Delivering the records once the copy is complete is unsafe: the other region can have the same location in its own garbage,
in an open upload or in its restore window, and no call lists those by location.
