# An idle cell had not reported to the witnesses of its backup

**Found by** `TestLostCellIsRestorableAfterALongerWindowButNotAfterARetirement`, which failed in every run after
[witnesses had to have seen the cell run](new-witness-counted-as-evidence.md).

**Symptom.** An idle cell was lost soon after `backup enable`. With an intact store and running witnesses, `cell restore` of a state older than the window
needed `--accept-freed-locations`.

**Cause.** A leader reported only a mark that released garbage. The first mark precedes the snapshot and releases none, and an idle cell wrote no other.
A wrong guess was a race with the test's kill; the test also failed with a pause of 2 s.

**Fix.** Each leader also reports its first mark, with or without a release.

**Cost.** At most one more report per term.

**Test.** The unchanged test passed 6 of 6 runs with the fix.
