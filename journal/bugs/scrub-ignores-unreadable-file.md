# The scrub took only `EIO` for damage

**Found by** a reviewer, beside [the fix for the start of a node](unreadable-manifest.md).

**Symptom.** A replica whose scrub failed with `EUCLEAN` or `EBADMSG` was restarted and never rebuilt.

**Cause.** There were two definitions of an unreadable file: the scrub and the senders of snapshots took only `EIO` for
damage.

**Fix.** All now use `atomicfile.IsUnreadable`.

**Test:** `TestScrubRebuildsAReplicaWithAnUnreadableSector`.
