# The rejection of a reused request ID

**Found by** a reading of the code, which suspected a leaked location. A test confirmed that the rejection was not final either.

**Symptoms.**

- A PUT that was rejected for a reused request ID wrote no garbage record, so its bytes were never freed.
- The rejection was not retained. A delayed copy of the request committed once the other result had expired.
- The late retry of a committed write got `REJECTED` if another request had taken its ID meanwhile.

**Cause.** The lookup of results returned this rejection itself, before the checks of the deadline and outside the evaluation.

**Fix.** It is now a rejection like any other: it follows those checks, and is
retained. It is stored under a hash of the ID and the fields, so a caller that uses one ID for everything does not slow the lookups.

**The first fix of the leak failed.** It released the offered location unless the request's key referenced it. An independent tester of the fix
repeated a PUT with only another key, and the location of the first PUT was freed (`reused-id-frees-live-location`). That is worse than a leak, so
the release was undone.

**The second fix** retains a 32-bit hash of the offered location with each result. The rejection releases its location only if no result with
that request ID has the same hash. A collision, or a result from before protocol version 4, which has no hash, leaks the location instead.

**Cost.** A second probe of the leader's hash table for each first attempt, and 4 bytes for each result of a write with a location.

**Tests.** `TestRejectionOfAReusedRequestIDIsFinalAndFreesNoReferencedLocation`, `TestLateRetryIsNotRejectedForALaterUseOfItsRequestID`,
`TestReusedRequestIDReleasesOnlyItsOwnLocationAfterAMove`, `TestReusedRequestIDReleasesNothingIfTheResultHasNoLocationHash`.
