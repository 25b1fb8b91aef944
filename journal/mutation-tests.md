# Testing the tests with planted bugs

## Problem

Bugs that lose data or return stale reads passed all of CI, such as a log write without `O_DSYNC`. The earlier planted bugs were
applied once, or only under the `long` tag, so nothing showed when a rule had no test.

## Options

| Option | Outcome |
|---|---|
| A generic mutator that flips every operator | Not built. Most of its mutants change timing or nothing, and each costs a compilation |
| Patch files | Not built. They stop applying when a function moves or a neighbouring line changes |
| Switches in the product | Not built. The shipped binary would contain the bugs |
| One text replacement per rule, found anywhere in its package and compiled with `-overlay` | Chosen. Checking that all still apply takes 0.3 s, so `make test` does it |

Each mutant names its test. A timeout does not count as detection: four mutants made a test hang, and now name tests that fail at once.

## What the first run found

Of 75 mutants, 21 survived the tests of their package. Most were in follower reads, leases and the handling of stale messages. Random faults
rarely build the one schedule that such a bug needs, so the new tests isolate one replica and play its peers message by message
(`internal/replica/message_test.go`). All of them passed on the unchanged code: the rules held, and had no test.

Some survivors were hidden by a second mechanism:

- A source that finishes a move before the activation lost nothing, because the test's writer had already carried the proof to the destination.
- Truncating unflushed entries frees nothing until a segment ends. The first two attempts at a test filled segments, which also flushed the small
  memtable. A restart ends a segment without a flush.
- A bucket's deletion uses a range tombstone only above 100 records, so no test sent one through the journal of a move.

Without `O_DSYNC`, `verify --faults power-loss` reported 37 and 56 lost writes in two runs. On a later commit three runs each took over two minutes
and reported no lost write, so that mutant names a unit test of the descriptor's flags.

## Rules without a mutant

**Case:** J40.

`Leader.evaluateReads` checks the term and the ownership again after it has opened its view. Removing the first check changes no answer, because the
read's confirmation then fails. The second matters only if a handoff and the deletion of its span both commit between two adjacent statements, and no test can stop
a goroutine there. The function now takes the ownership as a parameter, so a test runs the move in between, and the mutant
`LeaderReadsASpanThatItHasDeleted` covers the second check. `NewLeaderFetchesNoEntryFromAMember` covers the mutant that
survived the [backup simulation](backup-simulation.md).

## Review of 3874654..a3629a1

Reading the changes found no defect in the product. Of 25 planted bugs, the tests detected 20. The four changed tests
are as strict as before:

| Test | Planted bugs that it detected |
|---|---|
| `TestRetryResultsCountTowardTheEntrySize` | Results are not counted, or count a quarter |
| `TestQueue_RefusesOnlyTheOverloadingAccount` | No refusal; growth ignored; another account's backlog used |
| `TestDelayLimit_*` | Eight, in the share of the timeout, the growth, and the start and end of an overload |
| `TestPacer_SharesProcessor` | A wrong ratio of yield to slice; no bound on the urgency |

Each of the other five now fails a test:

- The client reports `NOT_APPLIED` for a write that it had sent through a paused proxy.
- It does the same for a write that its proxy has returned.
- A proxy returns a call that it has already sent with `UNAVAILABLE` instead of `OUTCOME_UNKNOWN`.
- A pre-vote of the leader ends a follower's lease promise.
- The idle pacer starves its work. The test expected a share of 0 to 0.01, so an extreme value only made it time out.

One limitation remains. A call that is refused only because its own timeout is short also starts the fall of the
delay limit, which all accounts of the cell share. One such refusal every 5 s, such as that of a late retry, takes the
limit to 250 ms although the backlog does not grow. Before 4149b35 any backlog did that.
