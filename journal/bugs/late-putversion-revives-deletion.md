# A repeated `PutVersion` brought back a deleted version

**Known** since the method exists. A copier that repeated a call with a new request ID, after a user had deleted the version,
stored it again.

**Cause.** A deletion leaves no row, so the repetition looked like a first call.

**Fix.** An owner stores a receipt with each `PutVersion`: the highest write ID that the method has stored or found for that key and
version ID. **Without `allow_deleted`, no call stores a write at or below its receipt.** The receipts follow the rules of
aliases, so splits, moves and backups needed no code. A standby keeps none, because its writer ID ends late calls, and its
writer must be able to store a version again.

| Option | Why not |
|---|---|
| A tombstone for each deletion | Every bucket would grow with its deletions for ever, and each DELETE would write one more row |
| Tombstones below the highest copied write ID | Bounded, but it changes the path of every deletion, and also refuses versions that were never copied |
| Answer `is_superseded` | Built first. An existing test that applies a feed to an owner then silently lost a version that a bucket restore had brought back. An error names the flag instead |

The first `PutVersion` of a version still stores it, also if `PutObject` had written it and it has been deleted. That call is
byte for byte how a user returns a version from an export, and it is no repetition. A delayed call is concurrent with the
deletion until its `commit_deadline`, so either order is linearizable.

A cutover copies no receipt, so a copier must not repeat its calls in the new owner.

**Cost.** One more read and one more row, of the key, the version ID and about 35 bytes, for each `PutVersion` to an owner.
No other method and no standby pays. A program that stores a removed version again must set `allow_deleted`.

**Tests.** Those of `version_receipt_test.go`.

In a later check, `TestSupersededVersionStaysAbsentAfterTheDeletionOfItsSuccessor` failed without the receipt of a superseded call, and `TestStandbyAndLaterBucketStoreARemovedVersion` with receipts in a standby.
