# The guard let a leader stop whose followers were partitioned

**Case:** `guard-partial-partition`.

An independent tester of the operator's tools cut the link between two followers, and removed the leader's node. The command
exited 0, and the cell had no leader until the partition ended.

**Cause.** The guard and the cell's permit used only the leader's view of each follower.

**Fix.** If a request covers a cell's leader, the remaining voters probe each other. One of them must have links in both
directions with a majority. A voter that does not answer has no links.

Transferring the leadership before the check would need no new call, but a refusal and a dry run must change nothing.

**Cost.** One call to each affected node, and 2 s for a refusal. A node of protocol version 3 cannot probe, so a link
between two of them is not checked. Refusing would make their upgrade impossible.

**Test.** `TestLeaderMayNotStopWhileItsFollowersCannotReachEachOther`.
