# A failed read passed for damage

**Cases:** `restore-404-last-segment`, `scrub-404-outage`.

**Found by** an independent tester of object stores and access.

**Symptom.** A proxy's 404 page made `cell restore --confirm` drop an intact last segment and exit 0, earlier than its
plan. During a scrub, 2 s of that page were reported as a lost restore window.

**Cause.** The S3 client turns any 404 into `NoSuchKey`. Nothing compared a confirmed restore with its plan.

**Fix.** A read shows damage only if a listing agrees: it lacks the file, or has the size of the response with the wrong
checksum. The search for the same mistake found that a page with status 200 passed for a changed file, an empty listing
or a stored upload. The S3 transport now refuses the last two. The plan of `cell restore` prints `--min-backup-time`,
and a confirmed command also passes the end of its own plan.

**Options.** Requiring an XML body in a 404 would miss the page with status 200, and fail on a store that sends none.
Requiring `--accept-loss` for a last segment would break the documented command.

**Cost.** One listing per damaged file.

**Tests.** `TestPageOfAProxyIsNotDamage`, `TestPageOfAProxyIsNeitherAnEmptyListingNorAStoredUpload`,
`TestConfirmedCellRestoreLosesNoMoreThanItsPlanNamed`.
