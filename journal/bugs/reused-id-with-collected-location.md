# A reused request ID got `LOCATION_COLLECTED`

**Found by** an independent tester of the core (`reused-id-gets-location-collected`).

**Symptom.** A changed repetition of a PUT whose location had been delivered got `LOCATION_COLLECTED`, which hid the reuse of its ID.

**Cause.** The check of the offered location preceded the rejection for the ID.

**Fix.** The rejection for the ID takes precedence. It releases nothing in that case, since the location has been delivered already.

**Test.** `TestReusedRequestIDIsReportedAlsoWithACollectedLocation` failed without the fix.
