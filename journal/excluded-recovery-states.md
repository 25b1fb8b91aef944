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

A revocation now needs calls in both directions.

The copy of a fenced replica can have diverged from another cell's. One of them is archived, so that model checks owners and plans, but
not that every write is served.

**Tests:** `TestRevocationFromALostCellDoesNotEndAMove`, `TestDisputeKeepsTheCopyOfACellThatAwaitsAThirdCell`,
`TestEachKeyHasOneOwnerAfterRecoveriesFromFencedReplicas`, `TestRecoveryFromAFencedReplicaWaitsForACellThatCanOwnItsSpans`.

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

## Three states that remained

| State | Cause | Fix |
|---|---|---|
| A span was served empty, and a stopped third cell's replica had a copy | A dispute remembered only the newest copy that its recovery saw | Before it serves, a dispute inspects the reachable replicas of every stopped cell, and awaits one that has a newer copy |
| A false record in a dispute's peer gave two owners | The map followed the record, so the dispute did not read the owner | The map follows only an owner's claim. A dispute also reads each cell that reports the span |
| A span needed `cell repair-spans` | A third cell kept an activation that both cells of the move had forgotten | The control cell raises the epoch of a serving owner. Without an owner it assigns the newest disputed copy, once every cell serves |

| Option | Decision |
|---|---|
| Await every cell, or every former owner, before serving with a loss | Rejected: an outage of a cell without a copy would block the span |
| Raise the source's epoch above a forgotten move | Not built: it covers no forgotten offer, and no `kept` move could continue |
| A dispute takes back a span that its peer does not confirm | Not built: two disputes with equal copies could both win. The control cell's repairs are serial |
| A recovery ignores a claim that the named cell's report refutes | Rejected: with the report of a deposed leader, it makes a second owner |
| The control cell also assigns a span that has no copy | Rejected: the span would end empty against every plan |

The repair model now plants false claims in the peers of disputes too. Two things in it changed for that: a planted copy of a disputed key has the
oldest version instead of an unknown one, and a planted claim passes on an `empty` outcome that a disputing cell's plan has shown. All
models cancel a stalled move, as its source does after 10 minutes, and require that no record names another cell above the owner's epoch.

| Model | Seeds | Failures |
|---|---|---|
| False claims, also in the peers of disputes | 200,000 | 0 |
| False claims of served spans, without an operator | 200,000 | 0 |
| Harsh | 2 million | 1, [an announced move](announced-move-epoch.md) |
| Harsh with fenced replicas, with rarer stops, and with four cells | 1.1 million | 0 |
| Harsh, after the fix for announced moves | 1 million | 1 span without a copy or an owner |
| Bursts of stops after that fix, half of them with fenced replicas | 600,000 | 1 span without a copy or an owner |

**Cost:** a dispute that ends with a new owner first asks every node for a report, which takes 2 s if one hangs, and inspects stopped
cells. In a region with a fence, each control round compares all reported spans.

**Tests:** `TestDisputeAwaitsAStoppedCellWhoseReplicaHasANewerCopy`, `TestFalseRecordOfAPeerMakesNoSecondOwner`,
`TestMapDoesNotFollowTheRecordOfAThirdCell`, `TestFalseClaimsOfAServedSpanNeedNoOperator`,
`TestNewestCopyIsServedIfItsDisputeAwaitsAForgottenActivation`, `TestAutomationRepairsARouteToACellThatForgotItsActivation`.

## The automatic repair selected a stale owner

An independent tester of that fix found this regression on real processes (`repair-selects-stale-owner`). The previous release had left a
second owner with a stale copy. While the current owner restarted, the repair saw one owner and raised its epoch, and the map followed.
New clients then got `not_found` for 40 of 41 objects. The cause was that a silent cell counted as no owner.

Every automatic repair now reads every data cell linearizably, as `cell repair-spans` does, and skips a span with two owners.

| Option | Decision |
|---|---|
| Await only the cell in the map | Rejected: the map can lag behind the current owner |
| Await a report of every cell | Rejected: the report of a deposed leader can omit a span |

**Cost:** a false claim remains while any data cell is down.
**Test:** `TestAutomaticRepairKeepsAnOwnerOnlyIfEveryCellConfirmsThatItIsNoSecondOwner`.

## What remains

`known_issues_test.go` has this state.

**`late-copy-only-archived` cannot be fixed.** Cell C has moved a span away and deleted its copy. One replica of C was cut off before that, and still
has it. The span's owner is then recovered without the span, and the operator confirms `empty`.

1. No reachable node can tell that run from one in which the cut-off replica is destroyed. There the span must be served, because a
   minority of C may not block it. So it is served in both, and acknowledges writes and answers "not found".
2. C then loses its majority, and is recovered from that replica.
3. Serving its copy would undo those writes. Merging it would revive keys that were reported absent or were deleted after the copy,
   and locations that were freed.

The copy is therefore archived, and `cell export-archive` reads it. No write is lost that the confirmed plan did not name.

A span without any copy [no longer needs a repair](ownerless-spans.md).
