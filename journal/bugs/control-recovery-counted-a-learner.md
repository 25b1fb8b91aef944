# A control recovery that counted a learner as a voter

**Found by** `TestBucketRestoresAreExactUnderRandomFaults`, in 1 of 88 runs of seed 3.

**Symptom.** Three of five control voters were wiped in turn, the last while the first was being rebuilt in place. The control cell had
no leader for good, and `control recover` answered "3 of the control cell's 5 voters are intact, so it recovers by itself".

**Cause.** The check matched replicas to voters by node name, so the learner on the node of a lost voter counted as that voter. It also
took both halves of a joint configuration for one set, which could refuse a needed recovery or accept a needless one.

**Fix.** The check takes the voters from the newest descriptor, matches running replicas by replica ID, and refuses only if both halves
have an intact majority. A replica that is still starting counts as before, because its descriptor is unknown.

**Cost.** None.

**Test.** `TestControlRecoveryIsRefusedOnlyIfIntactReplicasCanElectALeader`.
