# After an aborted recovery, its repetition asked for `--accept-unverified-locations`

**Found by** CI: `TestInterruptedMigrationKeepsEveryPart/cell_recovery` failed in one of three runs with the race detector, and in 3 of 200
without it at cc5e1e73. It wipes two of three nodes, and recovers a cell at once. The survivor's log grew between the inspection and the
fence, so the command was aborted, and the cell stayed down. Every repetition was then refused, because the span "can be served from a copy
that precedes the cell's last recovery or restore".

**Cause.** The aborted command leaves its fence, and a fence counted as an incarnation that can have run.

**Fix.** Only the command for which most nodes have stored a fence can start its incarnation. If that command gives up before its order, or
the source refuses the order for the end of its log, it marks the fence as unused on every reachable node. The mark names the last
incarnation that can have run. The command then plans once more by itself, since the fence has stopped the survivor. That replaces the
special case for changed routes, which kept the same knowledge in memory.

It sets no mark if a node has become unreachable, or shows a later incarnation: another recovery can have started between the two fences.
A crash of the command leaves none either. The mark is outside the fences' digest, which nodes of cc5e1e73 compare too.

| Option | Verdict |
|---|---|
| Only repeat within the command | The second plan can need a new confirmation, and the operator's repetition then asks for the flag again |
| Inspect only after the fence | A refusal would no longer leave the cell unchanged |

**Test.** `TestRepetitionOfAnAbortedRecoveryKnowsThatItsIncarnationNeverRan`.
