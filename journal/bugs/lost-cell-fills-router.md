# The calls of a lost cell filled a router's budget

**Cases:** `lost-cell-fills-router-for-gets`, `router-budget-couples-cells`.

Independent testers of histories and of clients sent `DeleteObjects` with a timeout of 30 s to a lost cell. After 19 s
the router refused other cells' calls with `OVERLOADED`: batches first, and GETs too if the lost cell's requests were small.

**Cause.** A request holds its memory until its reply, and the budget had no share per cell. `MaxCallsPerCell` counts
calls, not bytes.

**Fix.** `Client.Do` assigns a forwarded request's reservation to its cell and account. The limits are multiples of the
free memory, so each further lost cell leaves a part too. A node's gRPC port uses the same code.

A fixed share per cell would either limit a region of one cell severely, or fail with a few lost cells. Evicting the calls
of the largest holder would turn their outcomes into unknown ones.

**Cost.** One mutex per forwarded call. One account can have 64 MiB of large requests waiting for one cell, instead of 192.

**Tests.** `TestClient_LeavesTheBudgetOfItsServerToHealthyCells`, `TestSharesLeaveMemoryToFurtherCellsAndAccounts`.
