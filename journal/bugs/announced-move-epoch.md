# A recovery underestimated the epoch of an announced move

**Found by** the recovery model, in 1 of 2 million harsh seeds. It was not shown on real processes.

**Symptom.** A recovered destination served one key of a move, and disputed the others. The source then revoked the whole move, so that
key had two owners.

**Cause.** A recovery took the epoch of an announced move to be that of the route plus 1. A move of several routes has an epoch above
the highest of them. If no reachable replica showed the move, a later epoch of one key therefore seemed to have ended it. A recovered
source could miss its handoff in the same way.

The control cell had the same mistake: it dropped an announcement when the source reported an epoch above that of the route.

**Fix.** An announced move counts as open whatever its epoch, unless the survivor has activated it or another cell is the owner. The map
keeps the announcement until the move ends.

Raising every route to the move's epoch minus 1 was rejected: after a cancellation, a recovery would call the source's copy outdated.

**Cost.** A recovery just after a revoked move can dispute a span that it could have served at once.

**Tests.** `TestRecoveryDisputesAnAnnouncedMoveWhoseEpochTheRouteDoesNotShow`, `TestMapKeepsAnAnnouncementIfItsSourceClaimsALaterEpoch`.
