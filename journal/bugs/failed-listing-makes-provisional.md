# One failed listing made an established backup provisional

**Found by** an independent tester of backups, from the code.

**Symptom.** A node was silent, and one listing failed during a `backup enable` of the current URL. The backup was then provisional until that node returned.

**Cause.** `isReplacementRecorded` treated an unreadable store like a retirement by another command.

**Fix.** If the update keeps the URL, a failed listing fails the command, which can be repeated. The listing just before it already did that. An unreadable
previous store still makes a new URL provisional.

**Test.** `TestFailedListingDoesNotMakeAnEstablishedBackupProvisional` failed without the fix. It was not run on real processes.
