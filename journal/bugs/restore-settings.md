# A restore undid settings, and revived the rule that had caused the loss

**Found** by independent testers of restores and of the operator's procedures: `restore-reverts-settings`,
`restore-revives-lifecycle-rule` and `restored-bucket-loses-feed`. Without any fault, a restore undid an acknowledged
versioning change, default retention or policy. It brought back a deleted lifecycle rule, which deleted the restored objects
again. Its plan named no setting. After `cell recreate`, the bucket returned without its change feed.

**Cause.** Every step wrote the whole earlier configuration. The feed's setting was taken from the bucket's record, which
that recovery had lost.

**Invariant: only the first step changes a setting, and the plan lists each change.** An existing bucket gets only the
versioning and Object Lock that the restored versions need. A deleted one returns with its settings, except for documents
with `lifecycle` in their name. `--restore-settings` gives the former result, at the first step only.

| Option | Why not |
|---|---|
| Refuse changes of settings during a restore | A restore can be unfinished for hours, and closing a policy cannot wait |
| Restore the settings that are not weaker | Documents are opaque, so the index cannot compare two policies |
| Give a deleted bucket no document | It would lose a policy that denies access |
| Only list the changes | The runbook would still lead to the second loss |

**Cost.** The name is the only sign of a lifecycle rule. A front end that uses another name has its rules revived in a deleted
bucket, and the plan lists that. A script that relied on the return of documents needs the flag.

**Tests:** `restore_settings_test.go` in `internal/cell/index`, and `TestBucketCommandsMatchAModelWhetherOrNotTheBucketSplits`.
The lifecycle case passed as soon as the plan mentioned a setting. The copy that was rerun waits for the next pass instead.
