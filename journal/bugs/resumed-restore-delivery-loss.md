# An import accepted freed locations after a resumed restore

> **Superseded** by [unverified-imports](../unverified-imports.md).

**Found by** the developers, as a limit of [the resumed restore](interrupted-drill-never-resumes.md).

**Symptom.** The source freed locations between an interrupted `init --from-backup` and its repetition, which therefore needed
`--accept-freed-locations`. An import of earlier versions then needed no `--confirm-bytes-exist`, as it does after a first call with that flag.

**Cause.** The time of the loss is part of the initial state, and all replicas of a cell must start from the state of the first call.

**Fix.** The repeated call commits the time through each data cell's log, before it creates the control cell. No node accepts an import
without the routing map, and until that exists the call can be repeated. A failure therefore cannot skip the step.

| Option | Decision |
|---|---|
| Refuse the flag in a repeated call | Rejected: the operator would have to empty every node and stage all cells again |
| Store the time in the control cell's initial state | Rejected: the first call can have created one of its replicas |
| Record a loss in every restore | Rejected: every import of older versions would need the flag after an exact restore |

**Cost.** One call between nodes. Such a repetition waits for the election of each cell, and needs nodes of this release.

**Test.** `TestImportRefusesEarlierVersionsAfterAResumedRestoreHasAcceptedFreedLocations`.
