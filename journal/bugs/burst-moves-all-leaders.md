# One burst of reads moved the leaders of all cells among equal disks

**Found by** an independent tester of [the transfer off a slow disk](slow-read-leader.md), of which it was a regression. All disks served 120 reads/s, and one account
sent 1,000 GETs at once. That caused 4 to 16 transfers, and failed 30 to 104 writes of other accounts.

**Cause.** The threshold of 160 reads/s included working disks, and a voter whose disk has not been saturated counts as fast. A new leader also left before any voter
had reported.

**Fix.** The threshold is 80 reads/s, and a leader must have been below it for 0.6 s of its term. Two reruns had no transfer and no failed call.

**Cost.** A leader leaves a sick disk 0.6 s later, and not at all above 80 reads/s. Equal disks below that rate can still get up to two needless transfers per cell and
2 minutes. Their effect on calls was not measured, nor was that on a long export or snapshot.

**Tests.** `TestLeaderAwaitsItsVotersReportsBeforeItLeavesASlowDisk` failed without the wait. `TestLeaderStaysOnAWorkingDiskThatItsLoadSaturates` has the tester's rate.
