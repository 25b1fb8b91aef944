# An import accepted freed locations after a recovery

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

**Cost.** The flag is also needed for a record that was never delivered. **Limits.** IDs do not jump before protocol version 4
(`recovery-during-upgrade`). `cell recreate` and `--accept-freed-locations` can lose the record itself, and the import then knows as little as in
another bucket (`unverifiable-import`).

**Test.** `TestImportRefusesALocationWhoseDeliveryARecoveryCanHaveLost`.
