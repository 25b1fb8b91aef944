# Calls that waited for a long scan blocked every account of the cell

**Found by** an independent tester of the core. One account had 14 `ResolveLocation` calls in the scan queue, and 17
`DeleteObjects` of 1,000 keys behind them. Another account then failed 370 of 393 PUTs for 35 s. With 8 deletions it
failed none.

**Cause.** A call in the scan queue stayed active in admission control with its full cost. The queue's limits count
calls, so 17 calls of cost 1,001 reached the cell's limit of 16,384, and no other call started. Writes behind the fence
of a move had the same mistake, for up to 5 s, and so had the limit of 16 MiB of active calls.

**Fix.** The cell suspends a call before either wait. It then counts toward neither limit, but still toward its
account's number of calls and the cell's memory. An account with suspended calls is refused at 32 MiB like one with a
backlog, which leaves 16 MiB to the others.

**Rejected.** A limit on each account's cost: three accounts would still block the cell.

**Cost.** The end of a fence can release up to 32 MiB of writes at once, where it was 16.

**Tests.** `TestQueue_SuspendedCallsBlockAndDisplaceNoOtherAccount`, and the mutants `QueuedScanStaysActive` and
`FencedWriteStaysActive`.

## The first fix was incomplete

An independent tester of it filled 32 MiB with 26 suspended deletions. From then on, every account counted as having a backlog once two of
its calls arrived together, and 60 to 81% of a neighbor's PUTs failed. The suspended calls of other accounts now count toward neither limit,
up to 64 MiB. **Cost:** a cell can hold 112 MiB of calls, where it was 48. The test now sends several calls at once, and failed before.
