# A merge expires a write that was first sent to a hung cell

**Case:** `merge-expires-rerouted-write`. **Open.** It is in cc5e1e73 too.

An independent tester of the core split a bucket, killed the upper partition's cell for 10 s, moved that partition to the other cell, merged, and paused the former cell. Of 8 clients
with the old route, 4 to 7 got `OUTCOME_UNKNOWN` within a second, in 3 of 3 runs. Without the outage, none did in 2 runs. Nothing is lost, but a hung cell fails a write to keys that it does not own.

**Cause.** The unanswered attempt may have committed, so the client must keep its commit deadline (`canChangeDeadline`). The merge has raised the span time of the key beyond
that deadline, so the owner refuses the next attempt.

**Options.** None was built. They were rejected by reading the code.

| Option | Why not |
|---|---|
| The client takes a new deadline | The attempt can have committed before the move. The jump can expire its retained result, and the retry would then apply it twice |
| The merge keeps the lower span time | Expired writes of the other side could commit |
| The merge waits until the slower side has caught up | Span times advance at one rate, so it never does |
| The owner remembers each jump, and keeps results by elapsed time | It looks possible: a refusal could then prove that no attempt has committed. It changes the records of ownership, the retention of results and the call protocol, on which exactly-once depends |

**Test.** The expected failure is in `client/merge_test.go`. Its cells are fakes that model the jump, so a fix in the cell must extend them.
