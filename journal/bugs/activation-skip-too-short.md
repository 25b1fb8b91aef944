# The skip of span time at an activation was one second short

Who found it is not recorded. It was fixed together with [the retention after a move](move-retention.md).

**Symptom.** A committed write could get `DEADLINE_PASSED` with `NOT_APPLIED`.

**Cause.** The skip of span time at the activation of a move was limited to 2 minutes, one second less than the longest
retention of a deadline.

**Fix.** The limit now includes that second, at no cost.

**Test.** `TestExpiredResultOfTheLongestDeadlineIsUnknownAfterLateActivation`.
