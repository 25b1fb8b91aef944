# States that the recovery model excluded

Found by an independent review of this journal. `recovery_model_test.go` passed because it exempted or never generated these states.
The counts are of harsh seeds. None was shown on real processes.

| State | Failed when put back | Cause | Fix |
|---|---|---|---|
| The message that ends a move outlasts its sender's loss and recovery | 792 of 60,000 | `Finish` and `Discard` passed the recovery barrier, and `Revoke` did not | The recipient reads the sender's disputes, and commits behind the barrier. The model has the barrier instead of the exemption |
| A third cell disputes a copy of the span | 16 of 60,000 | A dispute read only its peer, and offered the span only to a peer that awaited it | It also reads the cells in the span's route, every cell with a [fence](unfenced-incarnations.md), and their disputes' peers. It continues with the one that serves the span or has its newest copy |
| The survivor is of an earlier incarnation | 107 of 60,000, 37 with two owners | `Recover` trusted claims that a later incarnation had overruled. Plain `cell recover` and `cell restore` can start from such a state | A fenced replica contributes only its copies, and is refused like `cell recreate` while another cell is unreachable |

| Option | Decision |
|---|---|
| Await every cell | No failure in 200,000 seeds, but any stopped cell would block a single recovery's dispute |
| Await every cell only if the recovery saw a third copy | 3 to 8 of 200,000: the copy can appear in a later recovery |
| Wait until a peer with a newer copy has resolved its own dispute | Three disputes waited for each other in a cycle |

**Cost:** a disputed span also waits while any cell that was ever recovered is down. A revocation needs calls in both directions.
No format has changed.

## What remains

`known_issues_test.go` has a seed for each of the first three.

- A span that was announced as `empty` is served before a third lost cell is recovered with an old copy. That copy is archived, not
  served. Only awaiting every cell prevents it.
- A false record that the repair model plants in a dispute's peer gives two owners in 10 of 200,000 seeds, while the map lags behind a
  move. No schedule of recoveries has produced such a record.
- A span can still need `cell repair-spans`.
- The copy of a fenced replica can have diverged from another cell's. One of them is archived, so that model checks owners and plans,
  but not that every write is served.

## Tests

`TestRevocationFromALostCellDoesNotEndAMove`, `TestDisputeKeepsTheCopyOfACellThatAwaitsAThirdCell`,
`TestEachKeyHasOneOwnerAfterRecoveriesFromFencedReplicas`, `TestRecoveryFromAFencedReplicaWaitsForACellThatCanOwnItsSpans`.

**An open regression.** An independent tester of the fix showed that the wait for every recovered cell lets one cell's outage fail another's
disputed bucket (`dispute-awaits-unrelated-cell`). The fix stays, because it prevents lost writes. A durable record that a recovered cell has
no dispute left would end the wait.
