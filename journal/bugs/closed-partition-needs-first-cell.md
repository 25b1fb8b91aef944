# A closed partition needs the cell of the first

**Case:** `closed-partition-needs-first-cell`. **Open: no fix exists.**

**Found by** an independent tester who followed other testers' leads.

**Symptom.** If the first partition's cell is lost between the two phases of a `DeleteBucket`, the other partitions refuse writes until it
returns. The promise is that a call with one key needs only that key's cell.

**Proof.** Take an empty bucket with one partition in cell A and one in cell B. Suppose that each cell, cut off from all others at any
moment, still answers a PUT of its keys. Call a cell *live* in a state if it would then accept that PUT, and *deleted* if it would answer
`NO_SUCH_BUCKET`. Before a successful `DeleteBucket` both are live, and after it both are deleted. Each step of any protocol changes the
state of one cell. So in some state one is deleted and the other live. Cut them off there. The first answers `NO_SUCH_BUCKET`, and the
second then accepts a PUT. No order of the calls explains that, because nobody has created the bucket again. So there is a state in
which some cell must wait, or answer wrongly.

| Option | Why not |
|---|---|
| Reopen after a timeout, and revive the bucket if the first partition has deleted it | It is the wrong answer of the proof |
| Let a majority of the partitions' cells and the control cell decide, as in Paxos Commit | The closed partition would need the control cell instead, which is not the promise either. It would turn one lost cell into a short wait, at the cost of a second consensus protocol that every recovery must respect. It was not built |

An independent tester tried to refute the proof. It found that it holds for `DeleteBucket`, even if only each key is linearizable, and that it
omits the other trigger.

**The start of an import** takes every partition from live to `NO_SUCH_BUCKET` too, so the proof applies as long as the bucket's existence is
linearizable. If only each key had to be, a closed partition could reopen alone and thereby cancel the import, since a canceled import returns the
bucket. The first partition would then deny a bucket that accepts writes elsewhere, which no unsplit bucket does. It would gain nothing either: one commit
later, the import refuses those writes anyway, until the same cell returns. Nobody has tried to refute this part.

**What limits it.** Only an empty bucket whose owner is deleting or importing it is closed, and only after every partition has answered a description.
The window is four commits.

**Test.** The expected failure `TestKnownIssueClosedPartitionNeedsTheFirstCell`.
