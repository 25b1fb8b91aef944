# `cell recover` discarded a majority at new addresses

**Case:** `recover-ignores-moved-nodes`.

**Found by** an independent tester of node identity, on real processes.

**Symptom.** The command discarded a serving majority whose new addresses were not in the map. About 450 acknowledged
writes were lost.

**Cause.** Nodes looked for a missing node only at its mapped address.

**Fix.** Each also tries the addresses in its descriptors and its gossip. The command is also refused while a reachable
replica has a leader, or if most nodes fail to look.

**Cost:** a recovery just after the loss waits until the survivor drops its leader, which takes one election timeout.

**Test.** `TestRecoveryIsRefusedWhileTheMajorityRunsAtAddressesThatTheMapLacks`.
