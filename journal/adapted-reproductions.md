# Eleven reproductions gave no verdict after the fixes

Each expected a command or call to succeed that a fix now refuses or delays. Nine were inconclusive, and two hung. That proves nothing about
their promises, so a copy of each was adapted. It follows a remedy only after the refusal has occurred, and any other failure stays inconclusive.

| Case | What stopped it | Adaptation | Result with 2a452cb |
|---|---|---|---|
| `archive-partial-export` | `cell recover` needs `--accept-freed-locations` | Passes the flag. Only the refusal of a move's copy counts as a pass, where any error did | 25,091 of 30,000 objects lack parts |
| `archive-undoes-pause` | The same | Passes the flag. Eight collectors poll every 10 ms | 10 locations are delivered during the pause |
| `recover-disables-backup` | The same | Passes the flag; the deletions follow the recovery | 10 restored keys reference freed locations |
| `recover-revives-freed` | The same | The flag would defeat the check. Adds two nodes, runs `cell restore`, and requires every deleted key to be absent | 10 keys reference freed locations |
| `known-j1-old-disk` | The copied replica waits for the silent one | Reads for 40 s, in which "not found" is the bug. Then starts the former leader, and requires the key | The PUT is lost |
| `control-recover-forgets-cell` | `cell add` waits for the map quorum | Accepts that wait after 20 s | 9 of 20 buckets are unreachable |
| `cell-id-reused` | The same, on both sides | Accepts the first wait, and removes the destroyed control nodes for the second. Requires the newest value, where any did | 10 of 24 buckets are unreadable |
| `two-owners` | `bucket move` waits for the map quorum | Accepts that wait after 20 s | Two owners, and two wrong reads |
| `empty-against-plan` | The same | The same. A plan that names the span excuses a loss only if the move has finished | The bucket is unavailable, and the plan omits it |
| `empty-duplicate-pause` | The duplicate stays rejected | Restarts it while the original is paused, so that it does register | The cells are not healthy after 45 s |
| `export-slots` | An account's fourth export is refused | Accepts that refusal; the first three must stream | Another account's export has not ended after 90 s |

With the fixes, all eleven passed, and so did their controls, in one run of the final copies. Each took under 90 s.

**A race.** With its one collector at 100 ms, `archive-undoes-pause` passed on 2a452cb in its only run: the bug lasts only until the control cell's next
round. With eight collectors it showed in 5 of 5 runs. Each other result above is from one run.

## A race in `restore-on-reserved-nodes`

The case is inconclusive if its `maintenance begin` comes after the restored cell has its voters, because the guard then rightly refuses it. That happened in
both runs of all cases on a loaded machine. Run alone, it passed 8 of 8 times on 4067338, and 5 of 8 on f1a6553, with 3 such refusals.
