# One account held every export slot

**Case:** `export-slots`.

An independent tester of limits left four exports unread. Another account's export of one object had not ended after 90 s.

**Cause.** A node's four slots had no limit per account, and an idle export keeps its slot for 10 minutes.

**Fix.** An account gets at most three, which is also the cost. Two stalled accounts can still hold all four. A shorter
idle timeout would fail exports into a slow pipe.

**Test.** `TestFewAccountsCannotHoldEveryExportSlot`, which also covers [the later fix for two accounts](export-slots-two-accounts.md).
