# Locations that break the API's conditions

Earlier checks left these cases open ([imports](import-completeness.md), [reuse](location-reuse.md)), and an independent
tester of histories reproduced the shared location. In two of them the cell had evidence and did not use it.

| Input | Cause | Fix | Test |
|---|---|---|---|
| An import of a freed location without `writeId` | Only a write ID was compared with the bucket's last delivery | `lastModifiedMs` replaces it, and a version with neither counts as old | `TestImportRefusesAFreedLocationWithoutAWriteID` |
| A write of a location that another key's delivered record has | The leader's cache of deliveries was indexed by key and location | It is also indexed by location | `TestDeliveredLocationIsRefusedUnderAnotherKey` |

**Cost.** Under a name that has delivered garbage, another system's older versions need `--confirm-bytes-exist`. A data
plane that counts references can get `LOCATION_COLLECTED` until it acknowledges the other key's record. The cache has a
second map.

## What a cell cannot detect

| Input | Missing evidence |
|---|---|
| A location that two keys reference, or that another key's undelivered record has | Nothing is indexed by location. An index would add a random row and a disk read to each PUT, and still miss other buckets, which are in other cells. Sharing is also valid if the data plane counts references |
| Another key's delivered location, while the deliveries exceed the cache | The same. A scan would read all of them for each write |
| A location that is offered after its acknowledgement | Locations are opaque, and a data plane may reuse a freed one for new bytes. Both requests are identical, so keeping the record would not decide it |
| An imported location that another bucket has freed | A file names no bucket, and that bucket can be in another region |
| A file without counts that is cut at a line end | It equals a complete, shorter file |

The tests named `TestKnownIssue...` in `internal/cell/index` and `internal/cli/bucketfile` show them.
