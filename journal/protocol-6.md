# Protocol version 6, and what remains of version 4

cc5e1e73 was released with protocol 5, data directory 4 and backup format 3. The handover of buckets had been written afterwards
under the same numbers, so a region of both builds had no way to tell them apart. This release has protocol 6, directory 5 and
backup format 4, and shares a region only with protocol 5.

**Deleted,** because only peers of protocol 4 needed it: the fallback Raft stream and the version check of incoming connections by a
call back; the 600 ms for which a new process withheld votes for an old read lease, and the call's `send_time`; the wait of the log
journal for the directory's format; the control cell's test that every node has version 5; exports without positions; and the
refusals for an old control leader's zones, default limits and settings. Five mutants and three tests of that code went with it.

**Kept:**

| Code | Reason |
|---|---|
| `MinCellProtocol` 4, with the encodings of a cell at version 4 | cc5e1e73 leaves a cell at version 4 while a member is dead, so that is stored state. A leader that raised it to 5 at once would skip `PrepareProtocol` on members of cc5e1e73. The tests of the row migration also need those writers |
| `is_region_upgraded`, which is now always granted | A cell of cc5e1e73 splits only after that grant |
| The refusal of a client without `supports_partitions`, and of an export without `keys` | Without it such a client would get a part of a split bucket as the whole |

A recovery or restore that a node of cc5e1e73 has planned is refused, as that release refused the plans of its predecessor. Its plan
lacks the checks of handovers.

`region-v5.zip` and `backup-protocol5.zip` were written by cc5e1e73. The rolling upgrade starts from it, with a split bucket that has a
legal hold and a change feed.
