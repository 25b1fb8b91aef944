# Bugs of the index that no fix can remove

Each proof gives two histories that no reachable process can tell apart, and in which the right answers differ. The first two were
argued earlier by someone else, and the attempts to refute them were made on paper. The others are new. An independent tester has tried to refute all five, and the verdicts are at the end.

## import-of-freed-or-shared-locations

**Proof.** A file names the location L. In one history, L has bytes and no other reference. In the other, a system that the region
cannot reach has freed L, or references it and will free it. Locations are opaque and the index never reaches the data plane, so the file and
every process of the region are the same in both. The import must succeed in the first, or no migration is possible. So it can only
refuse by default, and take the operator's word, which is what it does.

| Attempt to refute | Result |
|---|---|
| Probe the bytes | The index has no access. A probe also shows nothing about a later deletion by another owner |
| An index of all locations of the region | It decides only sharing inside the region. It would put a second cell into every PUT, against P3 |
| Look up the file's keys in the account's other buckets | **This refutes the argument for a copy beside its source,** where the two histories do differ. But a rename imports the same file and then drops the source, so equal locations prove no error. A rewritten key or another account escapes it. Not built |
| An export names its region and bucket, and the import asks there | That region is usually lost when an export is needed, and the answer is outdated by its next deletion. `bucket replicate` is the form of this that works, because it fences the source |
| Never deliver an imported location | No byte is freed wrongly by this index, but every migration leaks all its data, and locations that are already freed stay wrong |
| Deliver with the owner's name, and let the data plane check its label | That exists, and protects shared bytes. It needs a data plane with labels, so the index cannot promise it |

## request-id-reuse-undetected

**Proof.** Key `a` is in cell A and key `z` in cell B, which is cut off from A. In one history A acknowledges a PUT of `a` with the ID X, and
in the other that is never sent. Another client then sends a PUT of `z` with X. B's state and messages are the same in both. P3 requires
it to accept the second history's PUT, so it accepts the first's.

| Attempt to refute | Result |
|---|---|
| A home partition for each ID | Its loss fails writes of all keys |
| Ask it, and accept after a timeout | The two histories remain, and a lost cell adds that timeout to the writes of all others, which P3 forbids too |
| A records the ID in B before its acknowledgement | Then the loss of B fails A's writes. By symmetry, one of the two must wait for the other |
| The client or the router remembers IDs | The two requests can come from two of them |
| Each partition leases a part of the ID space | Callers choose the IDs, and any ID must work with any key |
| Report the reuse later | Both requests have then taken effect, and their callers have returned |
| Scope an ID to its key in unsplit buckets too | A split would be invisible, by removing a check that works |

Each request takes effect once and gets its own result, so only the diagnosis of a caller's error is missing.

## demotion-drops-garbage

**Proof.** `--overwrite` demotes the owner D, which has a garbage record or an upload with the location L. The command reaches D and its source.
In one history nobody else has L. In the other, a third region references L: it was restored from D's backup, or promoted by force from a standby
of the previous release, and the operator has stopped D's collector and now demotes D, as the manual says. D and the source are the same in both. Delivering L
frees live bytes in the second, so it leaks in the first.

| Attempt to refute | Result |
|---|---|
| Ask the source with `ResolveLocation`, or give it the records | It knows nothing of the third region. It also cannot tell a location that it has freed and forgotten from one that it never had |
| Deliver what the hold of the source has already passed | The third region can have those too, if D has lost its cutover in a recovery |
| Deliver if D has never been replicated | A restored copy and a standby of the previous release leave no trace in D |
| The uploads of a canceled cutover | **Refuted, and fixed.** Their bucket returns with the versions that it had, which no writer has claimed. It stores the range of such demotions, and an abort then frees the parts: `TestAbortAfterCanceledCutoversFreesTheParts` |

## label-without-history-id

**Proof.** `ResolveLocation` has a deadline a day ahead, and no history ID. In one history the write belonged to a lost history with a fast clock. In
the other, a caller of the present history has chosen that deadline, got `DEADLINE_TOO_FAR_AHEAD`, and will succeed tomorrow. Or the write has
committed in a successor of this leader, which does not know yet that it was discarded. `UNREFERENCED` is right only in the first. `PENDING` is safe, but hides
the leak for years, so the call is refused and names the field that decides it.

## missing-bucket-keeps-bytes

**Proof.** A recovery has lost a bucket or a partition as a whole. In one history the operator imports it tomorrow from an export, and in the other
no export exists. Until then every process is the same, and the bytes are the only copy of the data. So they are kept. The same holds for a write of a
history of which no state survives in a partition that was once lost: nothing shows whether that history preceded the loss.

## The tester's verdicts

| Proof | Verdict |
|---|---|
| `import-of-freed-or-shared-locations`, `request-id-reuse-undetected` | They hold |
| `demotion-drops-garbage`, `missing-bucket-keeps-bytes` | They hold only for an automatic fix. An operator's confirmation separates the histories, and a command that frees those bytes after one was not built. The manual has the steps by hand |
| `label-without-history-id` | The first refusal had no remedy for a write of the first history, whose ID really is 0. `FirstHistoryID` now states that, and the gateway sends it |
