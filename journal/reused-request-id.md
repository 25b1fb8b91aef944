# The rejection of a reused request ID

**Found by** a reading of the code, which suspected a leaked location. A test confirmed that the rejection was not final either.

**Symptoms.**

- A PUT that was rejected for a reused request ID wrote no garbage record, so its bytes were never freed.
- The rejection was not retained. A delayed copy of the request committed once the other result had expired.
- The late retry of a committed write got `REJECTED` if another request had taken its ID meanwhile.

**Cause.** The lookup of results returned this rejection itself, before the checks of the deadline and outside the evaluation.

**Fix.** It is now a rejection like any other: it follows those checks, and is
retained. It is stored under a hash of the ID and the fields, so a caller that uses one ID for everything does not slow the lookups.

**The fix of the leak failed.** It released the offered location unless the request's key referenced it. An independent tester of the fix
repeated a PUT with only another key, and the location of the first PUT was freed (`reused-id-frees-live-location`). That is worse than a leak, so
the release is undone. A retained result would need a hash of its location to tell the two cases apart.

**Cost.** A second probe of the leader's hash table for each first attempt.

**Tests.** `TestRejectionOfAReusedRequestIDIsFinalAndFreesNoReferencedLocation`, `TestLateRetryIsNotRejectedForALaterUseOfItsRequestID`.
