# A retried import undid acknowledged deletions

**Case:** `import-retry`.

An independent tester of imports dropped the response to an import's only batch, and deleted the object and the bucket.
The command's retry brought both back.

**Cause.** The import record was the only deduplication. It identifies the input, not the attempt, so it must be ignored
once the bucket is empty: importing a file again after deleting everything is a normal recovery.

**Fix.** Each `bulk.Client.Import` sends a random `request_id`. The entry that completes an import stores a receipt under
that ID, in a keyspace that outlives the bucket and moves with it. A batch that finds its receipt returns the original
version count and changes nothing.

A separate, empty last batch would have needed no new row. But its retry would fail although the import had succeeded,
and it would not protect the import of an empty bucket.

**Cost.** One row of under 100 bytes per finished import, which is never deleted. A leader of 2a452cb ignores the ID.

**Tests.** `TestRetryAfterALostResponseDoesNotUndoDeletions`, and `import_export.txtar` in `test/interfaces`.
