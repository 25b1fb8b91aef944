# A failed listing hid a region

**Case:** `init-picks-other-region`.

**Found by** an independent tester of backups.

**Symptom.** With two regions at one URL and a 503 for one listing, `init --from-backup URL` restored the other region
and exited 0.

**Cause.** `listRegions` ignored errors, to tolerate unreadable neighbors such as `lost+found`.

**Fix.** It recognizes a region by the form of its ID, and returns every error below such a name. A region that has lost
its routing maps counts too. With `--backup-region`, only that region is read. Ignoring only permission errors was no
option, since they can hide a region as well.

**Cost.** A region directory that was renamed to something other than a region ID is no longer found.

**Test.** `TestUnreadableRegionDoesNotLeaveAnotherAsTheOnlyOne`.
