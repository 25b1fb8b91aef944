# One replacement that could not advance stopped the others

**Cases:** `remove-during-rebuild`, `maintenance-during-rebuild`, `long-copy-canceled`, `full-rack-blocks-repair`,
`unplaceable-repair-blocks-cell`, `drain-waits-without-cause`.

An independent tester of maintenance stopped a reserved node during its rebuilds, which stopped every repair of the region for
30 minutes. A replica without a destination blocked the other repairs of its cell. A copy was discarded at 84% after
30 minutes of steady progress. A drain named no obstacle for a step that a cell refused.

**Cause.** The control cell judged a copy by its existence and its age. Every learner on an unreachable node held a slot, a
cell offered only its first failed member, and the errors of orders went only to the log.

**Fix.** Work is judged by its progress.

- A replica reports the snapshot bytes that it has received, and each increase restarts its 30 minutes. Bytes beyond four times
  the cell's size do not, so a copy that keeps starting again still ends.
- A copy holds no slot while its node is unreachable, after 30 s of silence or 2 minutes without progress, or while it only
  awaits the end of a reservation. One node's rebuilds take at most two of the region's slots. A node on which every copy is
  stalled is the last choice for another.
- A rebuild on a node that is being removed continues elsewhere at once, and one on a draining node once it stalls. A silent
  rebuild yields to the repair of another member of its cell.
- A round tries each replacement of a cell until one can start. One that the cell has refused goes last for 30 s, in its cell
  and in the region, and the refusal is its obstacle.

**Wrong guess.** Limiting one node's share of the slots was not enough: the planner still chose that node for other copies,
and 5 of 8 repairs waited for it. Hence the last choice.

**Cost.** Stalled copies that resume together can exceed the region's limit until they finish; a node still receives two at a
time. A learner on a node before protocol version 6 reports no progress, and keeps the limit of 30 minutes.

**Tests.** `internal/control/stalled_copy_test.go`, on simulated time, and `TestSnapshotThatProgressesOutlastsTheIdleTimeout`.
