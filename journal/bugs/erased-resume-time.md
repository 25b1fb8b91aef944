# A leader of the previous release erased the resume time of a recovered span

**Found by** an independent tester of upgrades, as a second cause of a regression of [a failed fix](upgrade-shortens-window.md). It also occurred without that fix.

**Symptom.** An upgraded source recovered a cell of protocol version 3. The previous release led it during `cell add`, and all nodes were then upgraded. A write from
just before the recovery was `UNREFERENCED` within seconds of a restore window of 110 s, under an upgraded leader.

**Cause.** An upgraded leader tells the jump from elapsed time by the span's resume time. A leader of version 3 does not know that field, and drops it whenever a move
makes it encode the span records again.

**Fix.** That leader keeps the sum of the jumps, to which a recovery adds at least 2 minutes. A span with such a sum and no resume time gets its present time, which is an
upper bound. A leader of a state before version 4 logs that before it answers a call, and a destination does it when it activates a move.

**Cost.** Such a span delivers no garbage for one more restore window, and its earlier writes stay `PENDING` for that window and the grace period. The sum also includes the
skips of activations, so a span that was never recovered pays this once if its moves have stalled for 2 minutes in total.

| Option | Decision |
|---|---|
| Take the recovery from the fences | Rejected: a restored region has none, and a leader can answer before it has heard of one |
| Never count the jumps of such a span | Rejected: that would delay every later answer by the jump, and not withhold garbage that a discarded state references |

The leader of version 3 itself still shortens the window, which is [an open bug](upgrade-shortens-window.md).

**Tests.** `upgrade restores the resume time` in `TestRecoveryDuringUpgrade` failed without the fix. `TestErasedResumeTimeIsRestored` covers the activation.
