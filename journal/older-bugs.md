# The older losses, wrong answers and leaks

At cc5e1e73 the README said that no known bug loses data, while the journal and the manual had these 34 ways to lose data, answer wrongly or leak bytes.
Each needs a fix, a real attempt that failed, or a proof that no fix exists which someone else has tried to refute.

| State | Meaning |
|---|---|
| **Fixed** | The reported case has the right result |
| **Narrowed** | It is fixed only under a condition, which the row names |
| **Refused** | The call fails with an error that names a remedy |
| **Impossible** | A proof that no fix exists has survived someone else's attempts to refute it |
| **Argued** | The argument that no fix exists is unchecked, or leaves a fix open that was not built |
| **By design** | The behavior is intended, and loses nothing |

| Name | State | Detail |
|---|---|---|
| `recovery-loses-cutover` | Fixed | The control cell records each handover |
| `promoted-lagging-standby` | Fixed | [No hold expires](bugs/lagging-standby.md), and a standby without one is not promoted by default. A recovery can [lose a new hold](../docs/reference/known-issues.md#recovery-loses-hold) |
| `pause-lost-with-replicas` | Fixed | [Half of the nodes store a pause](bugs/pause-lost-with-replicas.md) |
| `import-of-freed-or-shared-locations` | Impossible | [The file and the region are the same whether or not another system has the location](impossible-index-fixes.md#import-of-freed-or-shared-locations). The proof does not cover a copy beside its source |
| `redelivered-garbage-frees-reused-location` | Fixed | The gateway labels older blobs before it collects |
| `relocated-copy-freed` | Fixed | The only copy of a lost relocation is kept |
| `damaged-last-record-passes-for-torn` | Fixed | [Each write has a redundant block](bugs/lost-last-record.md). Damage to several blocks of it is a `rollback-in-place` |
| `lifecycle-without-condition` | Fixed | The commit checks each fact |
| `lifecycle-trusts-clock` | Fixed | The commit checks the time by a majority of clocks |
| `relabel-breaks-live-bucket` | Fixed | A blob can have several owners |
| `one-record-segment-loss` | Fixed | [The marker is synced beside the first record](bugs/lost-last-record.md) |
| `pause-can-lose` | Fixed | [A resume ends only the pauses that it has seen](bugs/partial-pause-lost.md) |
| `old-replicas-serve` | Impossible | [Proof, and attempts to refute it](impossible-fixes.md#old-replicas-serve). A majority that is cut off cannot tell its replacement from an outage of all other nodes |
| `unmapped-cell-lost` | Fixed | [The restore takes the copy of the former owner](bugs/unmapped-cell-lost.md). Later writes have no copy |
| `rollback-in-place` | Impossible | [Proof, and attempts to refute it](impossible-fixes.md#rollback-in-place). Every reachable disk equals that of a history without the write |
| `late-copy-not-served` | Impossible | [Proof, and attempts to refute it](impossible-fixes.md#late-copy-not-served). Calls that were acknowledged since contradict the copy |
| `backup-gap` | Impossible | [Proof, and attempts to refute it](impossible-fixes.md#backup-gap). Bounded disks cannot hold the writes of an unbounded outage |
| `late-putversion-revives-deletion` | Fixed | [An owner keeps a receipt of each call](bugs/late-putversion-revives-deletion.md) |
| `restored-null-version-superseded` | Fixed | The feed has the deletion first |
| `span-time-goes-back` | Impossible | [Proof, and attempts to refute it](impossible-fixes.md#span-time-goes-back). The survivors are the same for every lost duration |
| `storage-class-usage-empty` | Narrowed | Fixed up to 1,000 classes. [Further classes get rows](bugs/storage-class-usage-empty.md). A reply has no classes during their count, or while a partition has over 1,000 |
| `stale-region-chosen` | Narrowed | Fixed where the regions have met: [nodes remember foreign nodes](bugs/stale-region-chosen.md). What remains is only argued: [`stale-region-chosen`](../docs/reference/known-issues.md#stale-region-chosen) |
| `uncommitted-writes-choice` | Impossible | [Proof, and attempts to refute it](impossible-fixes.md#uncommitted-writes-choice). The survivor's log is the same whether the destroyed majority committed or overwrote the entry |
| `unverified-restore-freed` | Argued | [`unverified-restore-freed`](../docs/reference/known-issues.md#unverified-restore-freed), with [a proof](impossible-fixes.md#unverified-restore-freed) that holds for a region only while the data plane stores nothing for the index. A recovery of a cell now reads the releases in the backup. A mark that the collector stores, and release limits on most nodes, are untried |
| `default-retention-too-long` | Fixed | Other nodes' clocks break the tie |
| `slow-network-status` | Fixed | [`status` says that a silent cell may serve, and connects over slow links](bugs/slow-network-status.md#second-fix). Its JSON `health` stays unavailable, for the alert |
| `whole-disk-copy-continues-backup` | Impossible | [Proof, and attempts to refute it](impossible-fixes.md#whole-disk-copy-continues-backup). An identical copy of a stopped original is that original's restart |
| `label-without-history-id` | Refused | The call names the missing field. [No other answer is safe](impossible-index-fixes.md#label-without-history-id). A tester found that the first history had no remedy, and `FirstHistoryID` is one |
| `demotion-drops-garbage` | Argued | Fixed for a canceled cutover. After an overwrite, [a third region can have the locations](impossible-index-fixes.md#demotion-drops-garbage). That excludes only an automatic fix |
| `missing-bucket-keeps-bytes` | Argued | [They are the only copy that an import can use](impossible-index-fixes.md#missing-bucket-keeps-bytes). That excludes only an automatic fix |
| `lost-partition-garbage` | Fixed | [Such a location is resolved like a lost write](bugs/recovery-leaks-bytes.md) |
| `lost-partition-later-leaks` | Fixed | [The record keeps the lost keys and its later histories](bugs/recovery-leaks-bytes.md) |
| `deleted-bucket-lost-writes` | Fixed | [The record keeps the deleted bucket](bugs/recovery-leaks-bytes.md) |
| `garbage-held` | By design | Garbage waits for the control cell, and `status` reports `garbage_held`. No byte stays once it returns |
