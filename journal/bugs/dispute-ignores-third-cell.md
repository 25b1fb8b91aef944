# A dispute ignored the copy of a third cell

**Found by** an independent review of this journal, among
[the states that the recovery model excluded](excluded-recovery-states.md). It was not shown on real processes.

**Symptom.** A third cell disputes a copy of the span. With that state put back, the model failed in 16 of 60,000 harsh
seeds.

**Cause.** A dispute read only its peer, and offered the span only to a peer that awaited it.

**Fix.** It also reads the cells in the span's route, every cell with a [fence](unfenced-incarnations.md), and their
disputes' peers. It continues with the one that serves the span or has its newest copy.

| Option | Decision |
|---|---|
| Await every cell | No failure in 200,000 seeds, but any stopped cell would block a single recovery's dispute |
| Await every cell only if the recovery saw a third copy | 3 to 8 of 200,000: the copy can appear in a later recovery |
| Wait until a peer with a newer copy has resolved its own dispute | Three disputes waited for each other in a cycle |

**Test.** `TestDisputeKeepsTheCopyOfACellThatAwaitsAThirdCell`.

## A dispute awaited unrelated cells

An independent tester of that fix showed a regression: while any cell that was ever recovered was down, no dispute ended. On real
processes a moving bucket was still unavailable 30 s after its source's recovery, and served again with the fix below.

A fence now has the **claims** of its incarnation: the spans that it disputes, or owns without a route. The recovery stores them with
the fence on most nodes, and the cell's leaders release each span that the cell no longer holds. A dispute awaits a recovered cell only
for its claims, and reads no third cell unless it would serve or offer a key. A fence without claims counts as claiming every key.

| Option | Decision |
|---|---|
| One flag, that the cell has no dispute left | Rejected: the cell can own the span that it has won while the map lags, and one open dispute would block all others |
| Only leaders publish claims | Rejected: a recovery that fails after its fence would block every dispute |
| Only the recovery publishes claims | Rejected: they would outlast the span's move, and two recoveries can propose one incarnation |

**Cost:** a longer `fences` file, and up to two more synced writes on every node per recovery, and one per claimed span that leaves.

**Tests:** `TestDisputeDoesNotWaitForAnUnrelatedRecoveredCell`, `TestDisputeWaitsForAStoppedCellWhoseFenceClaimsItsSpan`,
`TestDisputeAwaitsAnUnreachableCellThatWasRecoveredWithItsSpan`, `TestClaimsConvergeInAnyOrderAndSurviveARestart`.
