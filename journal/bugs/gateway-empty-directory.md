# A gateway on an empty directory leaked the pending garbage

**Case:** `gateway-empty-directory`.

An independent tester of connectors started the gateway once on an empty `--data-dir`, as after a failed mount. The 20
files of deleted objects then stayed in the real directory for good.

**Cause.** The collector must count an absent file as freed, because it can crash before the acknowledgement. It could
not tell that from a file in another directory.

**Fix.** A new directory gets a random `location-prefix`, which starts each of its locations. An absent file counts as
freed only under the directory's own prefix. A directory that already has `blobs/` keeps the empty prefix. A flag that
initializes a directory would have stayed in start scripts, and then protected nothing.

**Cost.** Nine more bytes per location. The garbage records of a lost directory stay until it is restored.

**Test.** `TestCollectorAcknowledgesOnlyGarbageOfItsDirectory`.
