# A bucket's cached refusal failed `ListBuckets`

**Found by** independent testers of histories, limits and clients.

**Symptom.** A moved bucket's limit failed its account's `ListBuckets`.

**Cause.** Refusals were cached by routing key, at which that bucket's span starts.

**Fix.** They are cached by account and bucket.

**Test.** `TestCachedRefusalOfABucketSparesTheListingOfItsSpan`.
