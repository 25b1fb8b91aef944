# Beyond 256 cutovers, a recovered former source accepted writes

**Problem.** The [list of handovers](lost-demotion.md) holds 256 buckets, and the migration of a region has millions. For
the others a recovery only paused the region's garbage, so both regions accepted their writes. A span repair or a dispute
paused nothing. A certificate for one account could also fill the list with one call, and so make every recovery pause
the garbage of all accounts. Each of its calls with a higher count changed the settings, and a cell without the latest
ones gets no release limit, while a recovery starts again. The pause was the tested behaviour; the rest is from reading.

## Decision

For a handover that does not fit, the settings record the account under a new **epoch**. Each new history stores the
cell's current epoch in its span record, which moves with the span.

**Invariant: in a span that was recovered in the account's epoch or a later one, each of its buckets is a standby, has
received its role since, or counts as having lost a demotion.**

- `bucket confirm-owners` gives all accounts a new epoch, which releases all earlier recoveries at once. `bucket promote`
  releases one bucket, also without the control cell. The pause of the region's garbage is gone.
- A recovery before an account's first unlisted handover stops nothing, and other accounts are never stopped. Once the
  names of the accounts exceed 4 KiB, one epoch stands for all further ones.
- A certificate that is limited to accounts always records its account, in a router as in a node. So it changes the
  settings once per account, and takes no entry of the list.
- A span repair waits until the new owner has the latest handovers.

The cost: after a recovery, also the buckets of such an account that never left refuse writes until the confirmation.

| Option | Why not |
|---|---|
| Stop the writes while the recovery's pause of the garbage lasts | `garbage pause` would then stop writes, and a repair or dispute sets no pause |
| List the trusted history IDs | A restored region has one per cell, and each merge of partitions can add one |
| Compare the history's start with the time of the confirmation | A wrong wall clock would release a bucket |
| Ranges of routing keys instead of accounts | An account has many shards, so one certificate could fill that list too |
| Refuse `RecordHandover` to a limited certificate | It could no longer cut over its own buckets |

## Other suspicions

| Suspicion | Result |
|---|---|
| A state from before protocol version 5 is recovered with history 0, which the handover lists | Wrong: a new incarnation has the current version, and migrates before it resumes. It now has a test |
| After A to B to C, B is recovered to its time as A's standby, and the first cutover is repeated | Right for an unlisted handover: B became an owner beside C. A listed one was refused only because B had versions and no `--overwrite`. A cutover from a standby is now refused if its destination can have lost a demotion |
| `control recover` drops the handovers | Wrong, if any node with the routing map survives. If all were destroyed, the former source became an owner again and freed a shared location, but only with `--accept-unverified-locations`. Both have tests |
| A restore with `--accept-loss routing-map:VERSION` lacks a handover | By reading: only if the backup of every cell lacks it too. The description of that loss now says so |

## A copy that returned in a cell without the handover

A dispute could end in a cell that had not yet received an account's new epoch, and then stopped none of its buckets. A
test of two cells reproduced that, and two further cases. The source of a revoked move takes its copy back without a
dispute. And with a listed handover, both paths accepted writes until the settings arrived.

**Invariant: a copy resumes only in a cell that has the handovers of the recovered cell.** Both paths first read that
cell's ownership. The response now carries its settings, and the reader commits them, as the destination of a move does.

| Option | Why not |
|---|---|
| Wait for the latest handovers, like a span repair | Only the control cell spreads them, and a dispute must end without it |
| Take them from the routing map that a dispute collects | A revocation collects none, and an unreachable node would count as a pass |

Test: `TestCopyThatReturnsAfterARecoveryRefusesTheWritesOfAHandedOverBucket`.
