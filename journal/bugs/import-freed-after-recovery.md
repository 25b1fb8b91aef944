# An import accepted freed locations after a recovery

> **Superseded** by [unverified-imports](../unverified-imports.md).

**Found by** an independent tester of the operator's tools (`import-freed-after-recovery`).

**Symptom.** A follower stopped just before some garbage was delivered and acknowledged. After `cell recover` from it, which needed no flag, an
import of an older export succeeded, and its keys referenced the freed locations.

**Cause.** The import took a garbage record outside the bucket's delivered range as proof that its bytes exist. The recovery had lost that range.

**Fix.** A record from before the last recovery or restore of its span proves nothing, so its location needs `--confirm-bytes-exist`. The record's
ID shows its age, because IDs jump at the span's resume time, which moves with the span.

| Option | Decision |
|---|---|
| Accept a record that was not yet due at the recovery | Rejected: the grace period of the lost entries is unknown, and is not stored with the span |
| Refuse every version that is older than the recovery | Rejected: importing an export is how lost writes return |

**Cost.** The flag is also needed for a record that was never delivered.

**Test.** `TestImportRefusesALocationWhoseDeliveryARecoveryCanHaveLost`.

## Recoveries that lose the record, or whose IDs do not jump

**Found by** the developers, as limits of that fix.

| Case | Fix |
|---|---|
| A recovery or restore that needed `--accept-freed-locations` can lose the write, its deletion and the record | The span stores the wall time of the command. In a bucket that was created before it, every earlier version with a location needs the flag, whatever record it has |
| Before protocol version 4, IDs follow the wall clock and do not jump | The span stores the wall time of the recovery, which is then the bound for a record's ID |

Both times move with the span. They compare the clocks of two nodes, so a slow clock at the recovery hides that much of the last writes. IDs were
rejected for the first case, because after the jump they would refuse every later export of another cell. A leader of the previous release drops
both times when it rewrites the span's record.

That first covered only buckets that were created before the loss; [a later fix](import-after-lost-bucket.md) covers all.

**Cost.** Two fields per span. After such a recovery, the import that brings lost writes back needs the flag.

**Tests.** `TestImportRefusesALostWriteAfterARecoveryThatAcceptedFreedLocations`, `TestImportAfterADeliveryLossRefusesOnlyEarlierVersions`,
`TestImportRefusesGarbageFromBeforeARecoveryAtEveryProtocolVersion`.
