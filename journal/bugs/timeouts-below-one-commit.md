# Fixed timeouts that one slow commit exceeds

**Found** in a search after [the exchange of a split bucket](state-exchange-per-call.md) had shown one. Every constant timeout around a
call between nodes was listed. `TestOperationsFinishWhileEachCommitTakesSeconds` then ran the operations that use them in the simulation.

| Operation | Syncs of 1 s | Round trips of 600 and 900 ms | Round trips of 1.2 s |
|---|---|---|---|
| Bucket restore, release of garbage, cell recovery | finishes | finishes | finishes |
| `garbage pause` and `resume` | finishes | finishes | names cells as pending |
| Drain, maintenance | finishes | finishes | **does not finish** |
| The dispute after a recovery | finishes | **never ended; fixed** | never ended; fixed |
| Move | **does not finish** | **does not finish** | **does not finish** |

With syncs of 2 s a disk counts as stalled. `garbage resume` and a cell recovery failed there too. Imports, cutovers and region restores
were not run.

**The dispute.** A recovered cell serves a disputed span only after it has read the other cell's ownership. That takes a round trip and
a read barrier, and each attempt had 1 s, so the span stayed unavailable. The same function asks for the activation and the decision of a move.

**Fix.** After a pass over the cell's nodes in which an attempt has timed out, the next has twice the timeout, up to 16 s, and the latest map.

**Cost.** If a silent leader outlasts the first pass, the second can wait 2 s for it instead of 1 s.

**Still open,** as `slow-commits-stop-operations`, with the expected failure `TestKnownIssueMoveNeedsFastCommits`:

- A move gives its fence 1 s. Writes wait for five commits in sequence: the fence, the last batch, the handoff, the activation and their
  own. With commits of 1 s that exceeds the 5 s which a move may take from them, so such a move must wait. Between 0.5 and 1 s, a longer
  fence could work. That was not attempted.
- Replicas probe their peers for 1 s, and an order of the control cell has 3 s for the search of the leader and its commit. With 3 and 8 s
  instead, the drain and the maintenance finished at round trips of 1.2 s, in one run each. That was not kept: a restart and a round of the
  control cell would wait that much longer for each silent node, which is the far more common fault. A fix should add the round trip that
  `peer.SlowLinkMeter` measures, as `status` does. It was not built. `garbage pause` has 5 s, with attempts of 2 s.

A deletion's closed state was also reopened after a fixed 1 s, which a deletion that needs two commits can exceed. That was found by
reading. The wait now grows with the duration of the closing.

**Test.** `TestDisputeEndsOnASlowNetwork`.
