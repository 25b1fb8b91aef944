# A resume ended a pause that it had never seen

**Cases:** `pause-can-lose`, `partial-pause-lost`. The developer of the [ordered settings](../ordered-settings.md) left it as a limit.

**Symptom.** A side of a partition missed a pause and its resume. A `garbage pause` there, with a slower clock, reached some cells and exited 1. When the network returned, the earlier resume ended it.

**Cause.** One number ordered all pauses and resumes, and only a clock could place a pause after events that its node had missed.

**Fix.** The settings list the last 16 pauses and resumes that they have seen. If they meet a pause that is not listed, the result is a new pause above both, whose revision every node derives alike.

| Option | Verdict |
|---|---|
| A set of random IDs, which a resume empties | The nodes' stored copy of a pause has only its revision, so a resume that had seen just that copy would not end the pause |
| Treat pauses below the list as seen | After 8 missed cycles the bug would be back |
| **The revision as the ID** | Chosen. A revision that a counter chooses gets a random addend of up to 1 s, so two pauses share one with a probability of 2^-20 |

**Cost.** Up to 140 bytes in the settings. A cell that was paused, and has missed over 7 further cycles, pauses the region again when it returns.
An independent tester of restores showed that 16 repetitions of the command suffice, while that cell is down. That is the known issue `resumed-pause-returns`. It frees nothing, so the fix stays. A revision per
pausing node would bound the list exactly, and was not built. A pause or resume by cc5e1e73 has no list, and keeps the old order.

**Tests.** `TestPauseOfSomeCellsOutlastsAMissedPauseAndItsResume`, and `TestGarbageIsPausedUntilAResumeHasSeenEveryPause` with 2,000 random histories.
