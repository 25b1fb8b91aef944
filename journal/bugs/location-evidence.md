# Locations that break the API's conditions

**Cases:** J11, J12.

Earlier checks left these cases open ([imports](../import-completeness.md), [reuse](../location-reuse.md)), and an independent
tester of histories reproduced the shared location. In these, and in [an import without
`writeId`](import-without-write-id.md), evidence existed.

| Input | Cause | Fix | Test |
|---|---|---|---|
| A write of a location that another key's delivered record has | The leader's cache of deliveries was indexed by key and location | It is also indexed by location | `TestDeliveredLocationIsRefusedUnderAnotherKey` |
| The same, while the deliveries exceed that cache | The fallback searched by key | Each delivered record has a storage key by location until its acknowledgement, from protocol version 4 | `TestDeliveredLocationIsRefusedUnderAnotherKeyBeyondTheCache` |

A scan of the delivered records instead of that key was rejected: behind a collector that cannot acknowledge, writes would each read millions.

**Cost.** A delivery writes one more key, and its acknowledgement deletes it. A data plane that counts references can get `LOCATION_COLLECTED` until it acknowledges the other key's record. The cache has a
second map.

## What no cell can detect

Each case has a valid twin that sends the cell the same requests, and in which a refusal or a withheld record is wrong. No rule can serve both.

| Input | Its valid twin |
|---|---|
| A location that two keys reference, or that another key's undelivered record has | A data plane that counts references, which the API permits. It needs a record for each key that releases the location, or the bytes leak. The other key can also be in another cell, on which a cell must not depend |
| A location that is offered after its acknowledgement | A data plane that has written new bytes to the freed location. Locations are opaque, so keeping every record would not decide it |
| An imported location that another bucket has freed | The same file, while that bucket has freed nothing. The bucket can be in another region or system, and frees the location without a message to this cell, also after the import |
| A file without counts that is cut at a line end | A complete, shorter file with the same bytes |

2c5ee05 refused every file without `bucketVersionCount` or `--confirm-count`. That was undone: the manual says that only `key` is
required, so every complete file of another system, or of the second release, stopped importing. The usual remedy, a count of the
file's own lines, would also have confirmed a truncated file.

The tests named `TestKnownIssue...` in `internal/cell/index` and `internal/cli/bucketfile` show them.
