# `cell recreate` returned a span to a copy with freed locations

**Found by** an independent tester of the core (`recreate-returns-freed`).

**Symptom.** The source of a move stopped after the handoff. The destination served the bucket, delivered garbage, and was destroyed. `cell recreate` returned
the span to the source without a flag, and 10 keys referenced freed locations.

**Cause.** Only the recovered cell's own survivor was [checked](recovery-freed-locations.md). Its time dates the copies that can succeed it, with two exceptions. A recreation
has no survivor. An `outdated` span is served from a copy that can have lagged for any time while its cell logged entries.

**Fix.** Both need `--accept-freed-locations`, in `cell recover`, `cell recreate` and `cell restore`. Without a survivor, a copy is any move of the cell and any dispute with data,
unless a serving cell owns the span. So is [a replica that missed the move](recreate-awaits-lagging-copy.md). The copy takes over the mark that makes an import refuse earlier versions.

Disputes, `cell repair-spans` and the automatic repair have no check of their own. They serve a copy only after a command has discarded the owner's state. That command has
either dated a survivor that precedes all of the cell's lost deliveries, or has seen the copy: a recreation is refused while another cell has no reachable replica.

| Option | Decision |
|---|---|
| Date a copy by its cell's last entry | Rejected: the cell logs entries while the move is stalled |
| Store a time and the retention settings with each handoff, batch and dispute | Rejected: a batch's time does not bound the lag of the journal, and it changes three stored formats to spare a flag in a rare command |
| Check when the dispute ends | Rejected: it ends without an operator, so a refusal would leave the span unavailable |

**Cost.** The flag is needed even if the move is recent or garbage is paused, and for a recreated source whose destination has only a part of the copy.

**Tests.** `TestRecreationThatLeavesASpanToACopyNeedsTheFlag`, `TestRecreationWithoutACopyNeedsNoFlag`, `TestOutdatedCopyOfARecentStateHasARisk`,
`TestOnlyACopyThatNoCellServesReplacesALostCell`, `TestCopyThatReplacesALostStateKeepsItsDeliveryLoss`.
