# A recovery by the previous release inherited the start time of an earlier incarnation

**Case:** `stale-incarnation-start`.

**Found by** an independent tester of recoveries.

**Symptom.** During an upgrade, an upgraded node added or recovered a cell, and a node of 2a452cb then recovered it.
After the upgrade, `bucket restore` refused every time between the two events.

**Cause.** The previous release keeps `CellSettings` in a recovery. The backup took their `incarnation_start_time` as
the exact start of the new incarnation.

**Fix.** The settings also store the incarnation that the time belongs to. Any other incarnation is undated. The number
is added by `BindIncarnationStart`, because a restore, a recreation and a recovery from an archive choose it after they
have built their effects.

**Cost.** One field in `CellSettings`, which the previous release ignores.

**Test.** `TestStartTimeDatesOnlyTheIncarnationThatWasOrderedWithIt`.
