# A `garbage pause` that had exited 0 was lost with its replicas

**Case:** `pause-lost-with-replicas`.

A developer's test of recoveries found it, and was then given a wait of 3 s instead of a fix. If the replicas that had stored a pause were destroyed
before the control cell's next round, or while that cell was down, the recovered cell delivered garbage.

**Cause.** A pause may not wait for the control cell, so only the cells' logs had it.

**Fix.** The command also stores the pause's revision on every reachable node, and exits 0 only if half of all nodes have. Each recovery hears from more
than half. The control cell and every recovery add that pause to the settings, unless those have a later resume.

| Option | Verdict |
|---|---|
| Wait for the control cell | The pause is needed most while that cell is down |
| A file and a gossip digest of its own | The same protocol as the fences, a second time |
| **An entry of the fence table under an ID of no cell** | Chosen. Nodes of cc5e1e73 store and spread it unchanged |

**Cost.** One sync on each node per pause. With fewer than half of the nodes, the command pauses the cells that it reaches, and exits 1.

**Tests.** `TestRecoveryKeepsAPauseThatItsSurvivorMissed` without its wait, `TestPauseOutlastsItsOnlyReplicasAndAnOutageOfTheControlCell`,
`TestPauseReportsThatFewerThanHalfOfTheNodesStoreIt`.
