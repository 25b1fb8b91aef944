# Splitting the replica into parts

## Problem

`replica.Replica` had 169 methods in 32 files. The files were small, but any method could touch any field, so a reader
could not tell what a change to elections or snapshots might affect. The lock of the state machine was three flags and a
local variable, and nothing said which combinations could occur.

## Options

| Option | Result |
|---|---|
| A mutex or goroutine per part | Not built. It adds a lock or a wake-up to each message. |
| Parts with a pointer to the `Replica` | The table replicator had this form. It moves methods, and each can still reach everything. |
| Parts with listed dependencies, under the one mutex | Chosen. |

A part points only to parts that precede it in `Replica`, and a test enforces that. Raft's output flows the other way, so
those calls are function values, created once at start. The rules for members need no state and became the package
`membership`. The flags became a state enum with seven states, in which an unlisted transition stops the replica.

## Result

| | Before | After |
|---|---|---|
| Exported methods of `Replica` | 33 | 33 |
| Unexported methods of `Replica` | 136 | 33 |
| Files with methods of `Replica` | 32 | 7 |
| Lines, without tests | 4,935 | 6,076 |
| Allocations per unbatched write | 213 to 214 | 213 to 214 |
| Allocations per read confirmation | 10 | 10 |
| Time per unbatched write | 74 to 87 µs | 73 to 78 µs |
| Time per read confirmation | 4.4 to 6.2 µs | 4.0 to 6.1 µs |

The largest part has 15 methods. The added lines are the cost: dependency lists, wiring, delegating methods and the
package comment. The last four rows are three alternating runs of `go test -bench . -cpu 1 ./internal/replica` on a
heavily loaded machine, so the times can show only a large difference.

Listing the 21 departures from the Raft library's contract showed four without a test of their own. The new tests passed
at once. `test/mutation/testdata/raft_contract.yaml` has 13 mutants that each disable a departure, and all are detected.
