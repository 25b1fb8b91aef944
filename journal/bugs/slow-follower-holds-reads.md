# A slow replica in the client's zone held reads for seconds

**Case:** `slow-follower-holds-reads`.

An independent tester of overloads limited the disk of a node without leaders to 50 reads/s, with 16 clients in its zone. Of 15,000 calls, 1,410 took 1 to 3.3 s.

**Cause.** The replica's latency expired after 2 s and then counted as 0, so every client sent it all reads of every cell again. Their hedges used up a budget that
all cells shared.

**Fix.** A slow replica is tried again with one read, ever more rarely, and each cell has its own budget; see [replica-choice](../replica-choice.md). In two runs, the
slowest call took 18 and 25 ms. The slow node still gets about as many reads as its disk can serve.

**Tests.** `TestClient_TriesASlowReplicaOfItsZoneAgainWithOneRead` and `TestClient_KeepsTheHedgesOfACellWhileAnotherHasUsedItsOwn` failed before.
