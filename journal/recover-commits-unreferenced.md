# `cell recover` committed a write whose location was freed

**Found by** an independent tester of the operator's tools (`recover-commits-unreferenced`).

**Symptom.** A leader logged a PUT that reached no follower. Its successor answered `UNREFERENCED` after the deadline, and was then lost.
`cell recover` from the old leader needed no flag, and the key referenced the freed location.

**Cause.** The [check for freed locations](recovery-freed-locations.md) takes a survivor as safe for the grace period plus the restore window.
`ResolveLocation` released a location after the window alone, which is 0 without a backup.

**Fix.** One delay now precedes both ways of releasing a location, so the check covers both. A leader of protocol version 3 still answers early, so
the grace period does not count for a survivor of that version with uncommitted entries.

| Option | Decision |
|---|---|
| Discard the uncommitted entries | Rejected: the commit index lags, so they include acknowledged writes |
| Require `--accept-freed-locations` whenever there are such entries | Rejected: nearly every survivor of a busy cell has some, and the flag does not protect the bytes |

**What cannot be fixed.** The PUT still takes effect, with intact bytes. The survivor's files are the same if the followers had stored the entry
and the next leader had committed and acknowledged it. A recovery sees only those files, and must keep the write in that history.

**Cost.** The bytes of a failed write stay for one more grace period. The tester's script waits 45 s for `UNREFERENCED`, so it now needs a short
grace period.

**Tests.** `TestLocationStaysPendingWhileARecoveryCanCommitItsWrite`, `TestGracePeriodDoesNotProtectUncommittedEntriesOfProtocolV3`.
