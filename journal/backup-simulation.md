# Backups, restores and imports in the simulation

## Problem

Reads, writes and moves had passed millions of checked calls, but the simulation never enabled a backup. A review of
4b33124 found restores that lost data and exited 0. Five of its eight planted bugs survived the tests.

## The oracle

| Option | Result |
|---|---|
| Add restores to the linearizability model | Not built. A restore is not atomic, and concurrent writers leave the state at a given time ambiguous |
| One writer per bucket, which exports it after each step | Chosen. It repeats a write under one request ID until the outcome is known, so each recorded state is exact |

The restore window is 16 s, so snapshots, expiry and garbage deliveries happen during the faults. A run checks about 50
to 550 states and up to 80 bucket restores. It takes about 5 s, and a minute with the race detector.

With `TestBucketRestoresAreExactUnderRandomFaults` as their only test, three seeds detect the mutants that repeat a
finished restore and that ignore the locations of parts. The mutation suite also requires the simulation to detect
garbage that is delivered 2 s early, and a log that is not retained for the backup. A mutant whose new leader does not
fetch missing entries from other members survived 5 runs of those seeds. The simulation neither damages blobs nor clones
nodes; `test/backup` does.

## What it found

| Bug | Symptom |
|---|---|
| A leader's tasks could start before its replica served, and the backup then skipped the term | 2 of 90 runs; the status showed no lag |
| A span that returned to a cell imported the retry results that the cell still had, so they multiplied with each round trip | Runs of over 100 s, with half of the CPU in one hash table |
| Pebble's statistics loader read a damaged block of an open table without a pause | The simulated clock stood still for 100,000 log lines |
| An import failed at once if the client remembered a removed cell as the owner | 1 of 60 runs |
| A first snapshot under a clock that was an hour ahead left no restorable interval | 2 of 50 cell restores |
| The empty directories of an expired cell passed for a new cell, so `backup verify` failed | 6 of 60 runs |
| A restore to a time just after a cell's removal waited for that cell's log | 1 run, with the race detector |

## Wrong guesses

- The slow runs seemed to come from write bursts and large snapshots. One had no burst, and a profile showed the hash
  table.
- One run reported a diverged backup without any clone. The likely cause was the simulation: the goroutines of a node
  that has lost power run on for a while, and could still upload to the store, a real directory. Each process now has its
  own connection to the store, which ends with it, and the report has not recurred.

## Recoveries and lagging moves

`TestBucketRestoresAreExactAcrossRecoveriesAndLaggingMoves` adds `cell recover` and a store that refuses one cell's
uploads for minutes. Both lose states, which the tenants above take for a bug, so it has one actor that records each
state that the bucket has shown. It found [restore-during-dispute](bugs/restore-during-dispute.md).
