# A control follower's own outage made it the leader

**Found by** an independent tester of availability (`follower-outage-moves-control-leader`). It is a regression of [hung-control-leader](hung-control-leader.md).

**Symptom.** After 4 of 28 outages of 6 to 9 s, the healthy leader transferred to the follower that had returned.

**Cause.** The follower's probe of the leader timed out during the outage, and its probe of another node succeeded after it.

**Fix.** It probes the leader again, for 0.5 s, after the other node has answered. The reproduction then had no transfer in 20 outages, like its control.

**Cost.** A hung control leader leaves 0.5 s later.

**Test.** `TestControlLeaderStaysAfterAnOutageOfAFollower` failed without the fix.

**Left open, and [since fixed](../slow-disks.md#followers-reports)** (`control-leadership-exchange`). If two control nodes cannot open connections to each other, each reports the other, and the reporter becomes the
leader. A transfer to the third node would end that, but was not built: for a data cell the reporter is the one node that the client is known to reach, and
both kinds of cell share the message. The probe stays, because a hung leader failed every command.
`TestControlLeaderStaysIfOnlyOneFollowerCannotDialIt` covers it.
