# One span without a copy blocked the restore of a region

**Cases:** `region-restore-blocked-by-move`, `live-restore-refused`.

**Found by** independent testers of backups and of recoveries.

**Symptoms.** `init --from-backup` exited 3 with "no cell has a complete copy of span", whatever was accepted, after the
loss of one segment before a move into that cell. It said the same of the intact backup of a running region, if a move
ended between the listings of its two cells.

**Cause.** Only a cell without any snapshot could lack a span, and each end was listed once.

**Fix.** After the staging, the owner of each such span is listed again. If its backup has advanced, it is staged again,
up to 8 times. Otherwise the span is a part of the loss `CELL:INDEX`, whose description says so, and starts empty.

**Option.** An earlier state of the source often has the span. Using it would lose the source's other writes, or need a
store that is built from two times.

**Cost.** A repeated staging of those cells.

**Tests.** `TestRegionRestoreFollowsAMoveThatEndsBetweenTwoListings`,
`TestRegionIsRestoredFromBackupsThatEndOnBothSidesOfAMove`.
