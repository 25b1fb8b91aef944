# Ranged GETs exhausted nodes and closed streams

**Cases:** `ranged-get-memory`, `reply-overflow`.

Independent testers of limits and reads kept hundreds of ranged GETs in flight on an object of 1,000 parts. All three
replicas passed 900 MiB. On a link of 1 Gbit/s the node closed the shared stream, which failed another account's PUTs.

**Cause.** Every GET had the cost 1, although its reply can be a page of 1 MB. So 4,096 ran at once, and the check of
unsent replies skipped them.

**Fix.** A ranged GET costs as much as a listing of the parts of 5 MiB that its range can cover. Independently of any
estimate, a large reply to a read becomes `OVERLOADED` once 16 MiB wait on its stream, also on a proxy.

**Cost.** An open range counts as 63 lookups in the fair queue, even on a small object. Ranges up to 64 MiB still count as 1.

**Tests.** `TestRangedGetCostsAsMuchAsItsPageOfParts`, `TestServer_RefusesLargeRepliesBeforeTheyOverflowAStream`.
