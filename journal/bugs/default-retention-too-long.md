# With one voter down, a fast clock lengthened a default retention

**Case:** `default-retention-too-long`.

**Found by** a review of the manual's and the journal's caveats.

**Symptom.** With one voter down and another a year ahead, a default compliance retention was a year too long, which
nobody can undo.

**Cause.** Two answers give two bounds, and a default started at the upper one.

**Fix.** If the bounds differ by over a minute, the fastest clock of the failure domains without those voters, which
[gossip carries](lifecycle-trusts-clock.md), chooses one of them. If it is near neither, or no such domain is known, the
write fails with `UNAVAILABLE`.

**Options.** The estimate itself is late by the delay of its message, so it only chooses between two voters' clocks. It
never raises the lower bound: only a majority of voters ends a retention, which can therefore still end late.

**First attempt.** It took the median of any seven nodes. An independent tester of the fix slowed one rack by 30 days
while another was in maintenance: the slow voter's neighbors confirmed it, and 186 of 424 PUTs got a retention that had
already ended, which was worse than the bug. `TestDomainsOfTheVotersNeverBreakTheirTie` covers that.

**Cost.** If the leader has also restarted since the third domain failed, these faults stop the writes that need a
default retention.

**Test.** `TestOneWrongClockNeitherEndsNorShortensARetention` now requires the exact length,
`TestDefaultRetentionStartsOnlyAtATimeThatTwoClocksShow`.
