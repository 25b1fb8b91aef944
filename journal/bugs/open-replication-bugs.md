# Three bugs of replication that remain open

Each was known before, and has an expected failure in `replication_known_issues_test.go`. The designs below were compared by
reading the code. None was built, so none is a failed attempt.

## promoted-lagging-standby

The lag's writes exist only in the lost source. The freed locations can be prevented: the source must withhold the garbage
that a standby has not acknowledged. It cannot tell a deleted standby from one that was promoted behind a network
partition, so any such hold must last until an operator ends it.

| Design | Obstacle |
|---|---|
| The acknowledgement is part of the configuration | Each one is published to all partitions. While one cell is down, the settings of the whole bucket would be unreadable |
| A hold that expires with the feed | It only lengthens the grace period |
| A new call per partition, with a hold per standby in the bucket record | It is sound. It also needs a command that ends a hold, a problem in `status`, and write access to the source. A single forgotten copy stops the bucket's garbage |

The last is the one to build.

## late-putversion-revives-deletion

It needs a tombstone for each deletion in a bucket that can receive `PutVersion`, because the first such call can be the late
one. No time bounds a repetition with a new request ID, so the tombstones never expire. A standby's writer ID already
excludes such calls.

## demotion-drops-garbage

Delivering the records once the copy is complete is unsafe: the other region can have the same location in its own garbage,
in an open upload or in its restore window, and no call lists those by location.
