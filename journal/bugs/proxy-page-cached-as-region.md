# A proxy's page was cached as the bucket's region

**Found by** an independent tester of backups (`proxy-page-cached-as-region`).

**Symptom.** With no region in the URL, a leader that was elected while a proxy served a maintenance page never continued its backup:
"The authorization header is malformed". 2a452cb has it.

**Cause.** The S3 client decodes the text of any root element as the region, and caches it. `checkedTransport` did not check `GET ?location`.

**Fix.** That response needs a `LocationConstraint`. A listing passes too, because a server that ignores the parameter answers with one.
In the reproduction and its control, the backup continues 1 s after the outage.

**Cost.** None.

**Test.** `TestPageOfAProxyIsNotCachedAsTheRegion` failed without the fix.
