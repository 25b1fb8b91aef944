# An empty page with an ETag counted as a stored upload

**Found by** an independent tester of backups (`empty-page-counts-as-upload`).

**Symptom.** nginx answered uploads with an empty static file and its ETag. A move finished, its destination was destroyed, and all 20 objects were lost.
The [previous fix](proxy-page-counts-as-upload.md) also refused every upload through a proxy that removes ETags, which 2a452cb accepts.

**Cause.** The presence of an ETag is neither sufficient nor necessary.

**Fix.** An ETag that is the MD5 of the content confirms an upload. Otherwise `confirmUpload` lists the key and checks its size. An earlier blob can have
that size, so it downloads the blob unless the listed ETag is the MD5 or that of the response. The ETag of an empty page can be the MD5 of an empty blob,
so such a response is also confirmed if it has `Last-Modified`, as a static file does. The reproduction and its control keep 20 of 20 objects.

**Rejected.** Listing after every empty upload adds a request for each mark in every deployment. Listing only marks leaves a gap where a segment was dropped.

**Cost.** None if the ETag is the MD5. One listing for each upload with SSE-KMS or without an ETag, and one download if the listing has no matching ETag.

**Tests.** `TestUploadThatOnlyAProxyHasAnsweredFails`, `TestBucketBehindAProxyThatChangesETags` and the new cases of
`TestPageOfAProxyIsNeitherAnEmptyListingNorAStoredUpload` failed without the fix.

A second tester noticed that the changed `TestPageOfAProxyIsNeitherAnEmptyListingNorAStoredUpload` passed without the check of an upload's body. It
now names the error of each case, and fails without that check.
