# The routing map showed other accounts' object keys

**Case:** `map-reveals-keys`.

**Found by** an independent tester of Object Lock and the gateway.

**Symptom.** A viewer and a front end of another account received a whole key of a split bucket.

**Cause.** A boundary is a key or its prefix, and every role got the whole map. Reading showed the same keys in the
control state inside a viewer's map, in operations, moves and the console, and in the spans and proofs of replies.

**Fix.** Such a caller gets numbered placeholders. The map names the selection in `visibility_id`, so a client whose
certificate gains an account replaces a map of the same version. Replies to a limited caller lose the partial buckets of
other accounts, and a proof that names one. A viewer's responses lose the key fields, and every quoted text that is not
marked as a name.

**Options.** Merging a hidden bucket's partitions into one would keep deltas, but tell a viewer that the bucket is in
one cell. Hashing boundaries destroys their order. The hash seed stays, since every client routes by it.

**Cost.** Such a caller receives the full map whenever a hidden partition changes. Without the proof, its call waits
until the source of a move reaches the destination. A client of the previous release keeps its placeholders after its
certificate gains an account, until it restarts without its cache file.

**Test.** `TestCallerReceivesOnlyTheBoundariesOfItsAccounts`, `TestReplyHasOnlyTheBoundariesOfTheCallersAccounts`,
`TestHideObjectKeysKeepsNamesAndItsArgument`, `TestSecureRegion`.
