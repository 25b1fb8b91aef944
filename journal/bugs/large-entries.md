# A large log entry caused elections

**Case:** `large-deletion`.

**Found by** an independent tester of roles and limits.

**Symptom.** One `DeleteObjects` of 1,000 of the largest versions made each leader in turn lose its leadership on an overloaded machine.
During a move its entry came near [the limit of a message](oversized-message-dropped.md).

| Cause | Fix |
|---|---|
| The entry was one message on the stream that carries all heartbeats between two nodes. Any link that needs 0.7 s for it causes an election | From protocol version 4, an entry above 2 MiB travels in parts of 128 KiB, with 1 MiB in flight. The follower steps the append once it has all parts, so the log, the store and backups see the same entry as before |
| The stall timeouts of the log (0.6 s) and the store (2 s) ignored the size | Each grows by 0.2 s per MiB of a large entry. An evaluation restarts its timer after each 2 MiB of effects |
| The parts lengthen the leader's round trips, so it counted as slow | That comparison pauses while a large entry is uncommitted |
| The log's copy of the entry ran on the event loop | Another goroutine continues the loop |

| Rejected option | Reason |
|---|---|
| Split the deletion into several entries | A mutation is one atomic step, and its retained result must commit with all its effects |
| Log "move this value" instead of the value | Followers, replays and backups read nothing |
| A second connection for large messages | Keeps the size limit and the buffers, of which each hop held several copies |

**Cost.** A large entry takes one more round trip, and then moves at most 1 MiB per round trip. A disk that hangs during the largest
entry is detected 12 s later.

**Tests.** `internal/replica/large_entry_test.go` and `TestLargestDeletionTravelsInSmallMessages`.
