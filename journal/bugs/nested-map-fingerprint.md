# A retried `PutVersion` was rejected although it had committed

**Cases:** `putversion-failover`, `putversion-lost-reply`, `putversion-repetition`, `replicate-exits-at-failover`. **Found by** an independent tester of the
request path. With two or more entries in `user_metadata`, a retry got `INVALID_ARGUMENT` for a reused request ID. A caller could then free live bytes.

**Cause.** The fingerprint ignored the order only of a request's own maps. `PutVersionRequest.version.user_metadata` is nested, and Go encodes it in random order.

**Fix.** The layout of each method, which comes from its descriptor, locates maps at any depth. Their entries are sorted in the encoded bytes before hashing.
Summing the hashes of nested entries, as for the outer maps, was rejected: it would change the fingerprint of every `PutVersion`, and so fail retries across an
upgrade. With sorting, all fingerprints that were stable stay the same.

**Cost.** One sort and one allocation for a `PutVersion` with metadata. A result that the previous release has stored for several entries stays unrecognizable
until it expires.

**Tests.** `TestEveryMutationWithAllFieldsHasOneIdentityInAllEncodings` fills every field of every mutation by reflection, and shuffles the encoding.
`TestEveryMutationTakesEffectOnceInTwoEncodings` repeats a successful call of each in a cell. Both failed before. `TestFingerprintsEqualThoseOfProtocolV5` has values of the earlier code.
