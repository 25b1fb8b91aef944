# A rate limit charged some reads twice

**Found by** an independent tester of clients. The second case was found by reading the code for the same mistake.

| How it showed | Cause | Fix |
|---|---|---|
| At 470 GETs/s with a limit of 500, a pause of the leader failed 48 to 96 with `RATE_LIMITED` | A follower charged the reads that it answered. It then became the leader, and the client reported the same reads to it | A replica has one allowance for follower reads, and another for the leader's calls and reports |
| 20 reads beside slow followers were charged as 32 | The leader charged a hedge, and the client also reported the read because a follower had got it first | The client reports only reads that it has sent to no leader |

The client could instead count per replica, and omit the count of the new leader. That needs a further dimension in two maps on the path of every read.

**Cost.** A client that reports nothing and marks its reads as follower reads can get four times a limit from three replicas, instead of three times.
The Go client does neither.

**Tests.** `TestRateLimitChargesANewLeaderOnceForItsOwnFollowerReads`, `TestClient_DoesNotReportAReadThatItHasHedgedToTheLeader`.
