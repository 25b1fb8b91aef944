# A small `PutVersion` read all parts of the stored version

**Case:** `put-version-part-scan`.

**Found by** an independent tester of the limits of size and count.

**Symptom.** 4,000 superseded calls for a version of 10,000 parts made other accounts' PUTs fail.

**Cause.** The prefetch copied the stored parts, while admission charged only those of the request.

**Fix.** It reads them only if the request has as many, since only then does the evaluation compare them.

**Cost.** None.

**Test.** `TestSmallPutVersionReadsNoPartOfTheStoredVersion`.
