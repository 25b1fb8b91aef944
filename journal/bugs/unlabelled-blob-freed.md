# Any garbage record freed an older blob without a label

**Case:** `redelivered-garbage-frees-reused-location`.

**Found by** a review of the manual's and the journal's caveats.

**Symptom.** A record of one key, delivered or delivered again, freed a blob from before the labels that another key
referenced.

**Cause.** The gateway checked such blobs only after `--relabel`.

**Fix.** Before its first collection, the gateway lists every bucket and labels those blobs with all their keys.
Redelivery itself stays, because a lost acknowledgement cannot be told from one that was never sent.

**Cost.** One scan of the directory after the upgrade. If it finds such a blob, garbage waits until every cell has
answered. Parts of open uploads, and versions that only a backup has, stay without a label.

**Test.** `TestDirectoryWithoutOwnersIsServedAndCollected`.
