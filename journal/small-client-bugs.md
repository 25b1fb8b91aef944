# Bugs of the router, the gateway and the command line

**Found by** an independent tester of clients and access. The router's test failed only without `known_region_id`, and the others without their fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A router with `--map-cache` that started before `init --from-backup` never served | It took the cached region, and a client ignores other regions | Until a node confirms that region, the router replaces its client if only another region answers. A poll names its region, since a node of another one answered "no newer map". A client of the library keeps its region, as does any that ran through the restore | `TestRouterLeavesItsCachedRegionOnlyUntilANodeConfirmsIt` |
| A misspelled `<part>` or `<Tagset>` got 200, and dropped a part or all tags | These two documents were not checked | Every document is checked, and by the path of each element: a `<VersionId>` beside its `<Object>` was skipped too | `RefusedRequests` |
| A foreign location of 256 letters stopped the collection of its span | It matched the gateway's pattern, and was too long for a file name | The pattern bounds the length | `TestLongForeignLocationDoesNotStopCollection` |
| `--size 4.1MB` stored 4,099,999 | A product of floating-point numbers | Exact arithmetic. A fraction of a byte without a unit is refused | `TestSizesAreExact` |
| Two accounts with unread exports kept a third waiting, silently | Four slots, of which each account could hold three | Eight slots, of which all further exports of accounts share two. The command says that it waits | `TestFewAccountsCannotHoldEveryExportSlot` |

**Cost.** Up to eight exports, where it was four, hold a snapshot on one node. Six accounts can still make a seventh wait; any finite
number of snapshots has such a queue.

**Not a bug of the router.** With a frozen `--map-cache` disk it does not exit. `Close` gives up after 2 s. The cause is inferred, not observed:
the kernel ends no process that has a thread in a write to a frozen file system.
