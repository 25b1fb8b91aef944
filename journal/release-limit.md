# The release limit

**Cases:** `store-rollback`, `unknown-backup`, `survivor-age-wrong-clock`, the freed locations of `unmapped-cell-lost`,
and a discarded majority that delivers locations that its successor references.

## Problem

Six commands each asked whether an older state can reference a freed location, with six implementations. Their evidence
was the state's age by wall clocks, continued by gossip; the history of the retention settings; marks in the backup store;
witnesses of those marks; and the fork times of later incarnations. Each fix had narrowed a case, and each piece of evidence
could be absent in a way that looked like safety. Eight of the 14 known wrong answers concerned freed locations.

The cause was one assumption: a cell releases garbage without asking anyone
([rollback-without-control-record.md](bugs/rollback-without-control-record.md)). Whatever it had released then had to be
reconstructed after its loss.

## Decision

A leader lets the data plane free a location only up to a cell time, its **release limit**, which the control cell has
committed first. A state is safe if its last committed entry is after every limit of its incarnation. Without that
record it is unverified, and the operator decides.

The proof. Take a state S and any history H that continues a prefix of S's committed entries or S itself.

1. Cell time never decreases along a log, so each garbage record that H has and S lacks is dated at or after S's last
   committed entry. So is the commit deadline of each uncommitted write of S.
2. H delivers a record, or answers `UNREFERENCED` for a deadline, only at or before its limit.
3. The limit is in the control cell's record before H learns of it. The recovery stores its fence, and then commits in
   the control cell that the old incarnation gets no further limit.

Each way in which the record can be incomplete gives "unverified":

| Gap | Detection |
|---|---|
| A leader of protocol version 4 can have followed S | S has not recorded version 5 |
| An earlier control cell has granted limits after S | A cell commits the control epoch with its limit, and ignores earlier epochs. S must have the current one |
| A later incarnation has released garbage | The record names the latest incarnation with a limit |
| A later leader has discarded uncommitted entries that S keeps | A limit applies only in the Raft term for which it was granted, and the record names the latest such term |
| Another cell has served a span after S, or another cell's copy replaces a lost span | `ownership.Recovery.ListUndatedCopies` |
| No control cell knows the region | A restore of a region is never safe |

Pauses, windows, grace periods and backup URLs only decide which limit a leader requests, so the check does not read them.

A bucket restore returns to a state from before any number of recoveries and moves. Each recovery therefore leaves its
result in the span's record: the lost limit as a span time, and a **lineage**, which a verified recovery keeps. Every
other resumption, such as the end of a dispute or a recovery by an earlier release, starts a new lineage without any code
for it, because the stored lineage counts only together with the resume time for which it was written.

## Options

| Option | Result |
|---|---|
| A cell's first record after an upgrade or `control recover` is its current time | Rejected on reading. A cell has no record for its first round, and a later recovery would then forbid bucket restores to any time before the upgrade. Only releases after S matter, so S itself can show that the record is complete. An absent record then means that nothing was granted |
| A limit per span, in span time | It would prove moved spans safe. But the control cell would have to split and merge records with every move, and a running cell would keep raising the limit of a span whose old copy a dispute holds. The limit per cell needs nothing from moves, and a bucket that is split over cells needs nothing from it |
| The leader keeps the limit in memory | No stored format, but a new leader could accept a grant of a replaced control cell, and `control recover` would lose every earlier limit |
| The leader asks only when a collector is blocked | More states are safe, but a collector that polls rarely gets each record one poll late |
| The leader calls the control cell | Up to 8,192 calls per second with a short grace period. The control leader instead reads the requests from the reports that it collects anyway, commits one entry per round, and makes one call per node |
| A limit up to 2 s in the future for short grace periods | Garbage would be delivered at once with a grace period of 0. But a `cell restore` just after `backup enable` would then count as freed. The lead is half of the grace period, and at most a minute |
| Keep `ResolveLocation` outside the limit, and call a survivor with uncommitted writes unverified | Under load nearly every survivor has such writes, so the flag would be routine. `UNREFERENCED` now always waits for the grace period. That also removed the three conditions under which it did |
| Date archives by the fork times in the fence | Deleted. A discarded state can reference a location again whose record precedes the fork, so no time bounds it |

## Cost

- No garbage is released while the control cell is down, or reaches less than half of the nodes. `status` reports `garbage_held`.
- A recovery without the control cell, or from a state before `control recover`, needs `--accept-unverified-locations`.
- A new leader releases nothing until the next round of the control cell.
- With a grace period of 2 minutes or more, each cell commits one more entry every 30 s. With a grace period of 0, it
  commits one per round of the control cell, and a record is delivered up to two rounds late.
- If all 8,192 cells request a limit in one round, as after a power loss, the control cell commits one entry. Its effects
  measured 188,416 bytes. That load has not been run on real nodes.
- The request path computes the garbage delay only for `FetchGarbage` and `ResolveLocation`, and no longer for every call.

## Wrong guesses

All were found by reading, after the first version had passed the simulation.

- **"The limit also proves uncommitted entries safe."** It does for new locations. But a key may offer a released location
  again within the grace period, and a step of a bucket restore references old ones. Their records precede S, so a
  successor that has discarded the entry delivers them below the limit. Searching the survivor's store for such locations
  would be exact, but reads the whole history of each hot key. The term in the record costs one grant per election.
- **"A discarded majority can free nothing new."** `ResolveLocation` treated a write of any other history as ended when
  the cell's own history began. A discarded majority that had once been recovered would therefore call the writes of its
  successor unreferenced. Such a write now ends when the leader is first asked about its history. The limit passes that
  time only if the control cell has granted it afterwards, which it does not once a successor exists.
- **"A verified recovery keeps the lineage of every span."** A span that the recovery serves empty has lost its buckets'
  own records of their deliveries. The proof lists the spans that the survivor owned.
- **"Only a recovery sets a resume time."** An activation also set one for a span whose moves had stalled for 2 minutes in
  total, because that [could be the trace of a recovery by version 3](bugs/erased-resume-time.md). A bucket restore across such
  a move would have needed the flag. A handoff proof now says that its records have their resume times.
