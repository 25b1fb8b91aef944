# `cell recover` took an address for a node

Found by an independent tester of node identity, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The command discarded a serving majority whose new addresses were not in the map. About 450 acknowledged writes were lost | Nodes looked for a missing node only at its mapped address | Each also tries the addresses in its descriptors and its gossip. The command is also refused while a reachable replica has a leader, or if most nodes fail to look | `TestRecoveryIsRefusedWhileTheMajorityRunsAtAddressesThatTheMapLacks` |
| With TLS, a new node at a destroyed node's address blocked the command | Every node refuses its report to an operator, and that refusal counted as the missing node's answer | The command line then asks for the status, which names the node that answers | `TestCheckStoppedTellsANodeFromAnotherAtItsAddress` |

Letting operators read node reports was rejected, because it widens their role. A process that does not name itself, such as a node
without a routing map, still counts as the missing node; stopping it is the remedy.

**Cost:** a recovery just after the loss waits until the survivor drops its leader, which takes one election timeout.
