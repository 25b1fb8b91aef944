# A flood delays the cell's other accounts

**Known as** `flood-delays-neighbors`, and part of the known issue `shared-node-latency`. **Narrowed.**

**Found by** the benchmarks of isolation.

**Symptom.** In `TestKnownIssueFloodDelaysAnotherAccount`, whose disk takes 2 ms per call, a flood raised another account's slowest call from
2 to about 550 ms. No call failed.

**Cause.** The queue is fair, but a call ends with its batch. The other account's call shared one with seven of the flood, and each of those
waited behind the 32 reads that the node has in flight.

| Option | Slowest call, ms | Result |
|---|---|---|
| Before | 430 to 556, in 9 runs | |
| Batches of one call | 136 to 208, in 3 runs | Two tests of overload fail, one of them that an overloaded cell stays busy |
| Separate batches for accounts with and without a backlog, once a call takes 1 ms | 148 to 230, in 8 runs | It was landed first, and failed CI. With 100 overloading accounts, the median of 30 runs of `TestOverloadedCellStaysBusyAndRefusesFewCalls` rose from 865 to 1,018 refusals, above its limit of 1,000. Its one run before the landing had passed |
| The same, but only for an account that has nine tenths of the queue | 136 to 220, in 8 runs | Chosen. That test has 816 to 931 refusals in 60 runs |

**What remains.** The call still waits for a free batch, and behind the reads in flight. Fewer of those would lower the throughput of a
fast disk. Several accounts that flood at once still share batches with the others. A flood that is limited by the CPU is unchanged: decoding and refusals have no fair share. No fix was attempted for that.

**Cost.** One comparison per batch while calls are fast. It was not benchmarked.

**Test.** `TestQueue_CallSharesNoBatchOfDiskReadsWithABacklog`. The expected failure remains.
