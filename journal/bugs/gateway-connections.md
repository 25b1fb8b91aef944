# A lost cell held all connections of the gateway

**Found by** an independent tester of clients. With 1,200 GETs/s for a lost cell, 34 of 200 GETs of a healthy cell failed.

**Cause.** Each request for the lost cell held one of 10,000 connections for 10 s. `MaxCallsPerCell` was above that limit.

**Fix.** The client's `MaxCalls` limits a cell to as many calls as remain free, like the [router's budget](../README.md). The gateway sets it to its
limit of connections. With n lost cells under load, each of them and the free part tend to 1/(n+1).

| Rejected option | Reason |
|---|---|
| A lower `MaxCallsPerCell` | A fixed share either limits a region of one cell severely, or fails with a few lost cells |
| Count the gateway's requests per cell | Long uploads and downloads would count, although they do not wait for a cell |
| A shorter timeout | It must cover an election, and a higher rate would still fill the connections |

**Cost.** A gateway has at most 5,000 calls waiting for one cell, and 4,375 for an account with queued calls, instead of 10,000. A client with `MaxCalls` takes the
session's mutex for every call.

**Tests.** `TestClient_LeavesAPartOfMaxCallsToOtherCells`, `TestLostCellHoldsAtMostHalfOfTheConnections`.
