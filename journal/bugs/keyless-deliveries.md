# A delivered location of format 1 was accepted again

**Case:** `format-1-delivery`.

An independent tester of upgrades fetched 5,000 garbage records that 556257d had written, restarted the nodes, and put
one of the locations back. The PUT succeeded, while a collector could be freeing the bytes.

**Cause.** A new leader caches at most 4,000 delivered records of a bucket. Beyond that it searched only the index of
releases, which has no records of format 1.

**Fix.** Without the cache, `checkOffer` also scans the keyless records of the delivered range. A larger cache would only
have moved the limit.

**Cost.** While a bucket has over 4,000 unacknowledged deliveries of format 1, each of its writes reads them all. With as
many of a later format, a write reads one more chunk.

**Test.** `TestNewLeaderRefusesALocationAmongManyDeliveredKeylessRecords`.
