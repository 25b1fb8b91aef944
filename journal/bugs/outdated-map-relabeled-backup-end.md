# An outdated routing map relabeled the record of a backup's end

**Found by** an independent tester of backups. The witnesses of [the previous fix](rollback-without-control-record.md) introduced it.

**Symptom.** A backup was disabled and enabled with the same URL while the control cell was down. `cell recover` then refused a current
survivor of an intact backup, and named running witnesses. After a rollback of the store, `cell restore` returned a freed location.

**Cause.** A witness labels the marks that it lists with the enable time of its routing map. A later position replaced the record even
with an earlier enable time. Once the map was current, the rolled-back store counted as a later backup, and replaced the record again.

**Fix.** A listing never lowers the enable time of a record. A leader's report with a later position still does, because the clock can
go back between two backups; ignoring every earlier enable time would leave such a backup without witnesses. There is no cost.

**Test.** `TestOnlyALeaderLowersTheEnableTimeOfARecord` failed without the fix.
