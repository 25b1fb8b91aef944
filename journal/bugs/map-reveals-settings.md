# The routing map revealed the region's settings to front ends

**Case:** `map-reveals-settings`.

**Found by** an independent tester of guards.

**Symptom.** A front end read the backup URL, rate limits and operations.

**Cause.** Every caller got the control cell's state with the routing map.

**Fix.** Only callers that may read the status get it. The others cost a copy of the update.

**Test.** `TestSecureRegion`.
