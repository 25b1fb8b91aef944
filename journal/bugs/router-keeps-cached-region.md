# A router kept the cached region through a restore

**Found by** an independent tester of clients and access.

**Symptom.** A router with `--map-cache` that started before `init --from-backup` never served.

**Cause.** It took the cached region, and a client ignores other regions.

**Fix.** Until a node confirms that region, the router replaces its client if only another region answers. A poll names
its region, since a node of another one answered "no newer map". A client of the library keeps its region, as does any
that ran through the restore.

**Test.** `TestRouterLeavesItsCachedRegionOnlyUntilANodeConfirmsIt` failed only without `known_region_id`.

**Not a bug of the router.** With a frozen `--map-cache` disk it does not exit. `Close` gives up after 2 s. The cause is
inferred, not observed: the kernel ends no process that has a thread in a write to a frozen file system.
