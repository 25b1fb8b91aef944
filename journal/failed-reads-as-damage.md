# A failed read passed for damage

**Found by** an independent tester of object stores and access.

**Symptoms.** One flipped bit in an S3 backup made `cell restore` and `init --from-backup` discard intact files, and
advise the loss of the whole cell. A proxy's 404 page made `cell restore --confirm` drop an intact last segment and exit
0, earlier than its plan. During a scrub, 2 s of that page were reported as a lost restore window.

**Causes.** The first error of a group of downloads is the cause of the group's context, and `net/http` fails the other
bodies with that cause. Their errors then matched `ErrDamaged`. The S3 client turns any 404 into `NoSuchKey`. Nothing
compared a confirmed restore with its plan.

**Fix.** Every call of the store drops the cause of its context, so the leader's merge, repair and expiry are covered
too. A read shows damage only if a listing agrees: it lacks the file, or has the size of the response with the wrong
checksum. The search for the same mistake found that a page with status 200 passed for a changed file, an empty listing
or a stored upload. The S3 transport now refuses the last two. The plan of `cell restore` prints `--min-backup-time`,
and a confirmed command also passes the end of its own plan.

**Options.** Requiring an XML body in a 404 would miss the page with status 200, and fail on a store that sends none.
Requiring `--accept-loss` for a last segment would break the documented command.

**Cost.** One listing per damaged file.

**Tests.** `TestDamageOfOneBlobDoesNotSpreadToConcurrentReads`, `TestPageOfAProxyIsNotDamage`,
`TestPageOfAProxyIsNeitherAnEmptyListingNorAStoredUpload`, `TestConfirmedCellRestoreLosesNoMoreThanItsPlanNamed`.
