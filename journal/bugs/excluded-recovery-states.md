# States that the recovery model excluded

**Cases:** J3, J4.

Found by an independent review of this journal. `recovery_model_test.go` passed because it exempted or never generated
these states. None was shown on real processes.

- [A revocation from a lost cell](revocation-from-lost-cell.md)
- [A third cell that disputes a copy](dispute-ignores-third-cell.md)
- [A survivor of an earlier incarnation](recovery-from-fenced-replica.md)

## Three states that remained

- [The copy in a stopped cell's replica](dispute-misses-stopped-copy.md)
- [A false record in a dispute's peer](false-record-second-owner.md)
- [A forgotten activation](forgotten-activation.md)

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
