# A bucket restore missed the owner during a dispute

**Found by** the developers, once the simulation of restores included `cell recover` and moves with a lagging store.

**Symptom.** The source of a move was recovered after its handoff, while the destination could not upload. Clients
reached the bucket. `bucket restore` failed with "does not own routing key" until the store returned, and the times of
that period were then refused for good with "no cell owned the bucket then".

**Cause.** The routing map names the source until the move ends, and a source has no redirect for a span that it
disputes. Both the command and the search of the backup relied on that redirect.

**Fix.** Both also try the destination of the announced move, as clients do. After any refusal by the mapped cell, the
search also starts from the current owner. A result still needs a log that shows the ownership at that time.

**Cost.** A refusal can take up to three searches.

**Tests.** `TestBucketIsRestoredWhileTheRecoveredSourceOfItsMoveDisputesIt`,
`TestBucketRestoresAreExactAcrossRecoveriesAndLaggingMoves`.
