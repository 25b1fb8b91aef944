# The witnesses in a record blocked a legal recovery

**Found by** an independent tester of backups. Both cases are regressions of [new-witness-counted-as-evidence](new-witness-counted-as-evidence.md), with an
intact store and a state older than the window.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `replacement-nodes-block-recovery` | Two nodes joined a region of three after its loss. `cell recover` told the operator to start them | A cell without witnesses reported an empty list, which also means that a node has not seen the cell run | It reports its members, and such a record has no predecessors |
| `paused-record-names-removed-witnesses` | Witnesses were replaced while garbage was paused. `cell restore` demanded the removed nodes | A paused leader sent no report | A leader reports its first mark with each set of witnesses |

Both reproductions and their controls pass.

**Cost.** A leader selects its witnesses once per routing map.

**Tests.** `TestRecordOfAPausedCellNamesItsCurrentWitnesses` and `TestNewWitnessesOfACellThatHadNoneNeedNoPredecessors` failed without their fixes.
