# `maintenance end` released another operator's reservation

**Cases:** `foreign-maintenance-end`, J17.

An independent tester of the operator's tools reproduced this known bug. One operator repeated `maintenance end node-1` after a
second had reserved the node. The guard then accepted node-2, and the cell lost its majority.

**Cause.** A release without an ID carries nothing that identifies its reservation.

**Fix.** The control state records the nodes whose reservation without an ID has ended, or was refused because of another.
For 12 hours, a release of such a node needs the ID, which `maintenance begin` prints. The record travels in the routing map,
so it survives `control recover`.

| Option | Verdict |
|---|---|
| Always require the ID | It would also break every unambiguous use |
| Identify the operator by user and host | Operators share accounts, and scripts change hosts |
| Require that the node has restarted | Its owner may restart it twice |

**Cost.** A script that services one node twice within 12 hours needs `--id`. A release without an ID still succeeds for
someone who has begun no reservation of the node in that time, as `operation cancel` does.

**Test.** `TestAmbiguousReleaseWithoutAnIDIsRefused`. `TestGuardUnderRandomFailuresAndCommands` now releases by ID.
