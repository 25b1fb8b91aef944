# A bucket moved to a cell with one voter

**Case:** `move-to-single-voter`.

**Found by** independent testers of the control plane and of the operator's tools.

**Symptom.** A bucket moved to a recovered cell with one voter, and the source deleted its three copies.

**Cause.** The checks counted unhealthy voters, and not missing ones.

**Fix.** A cell with fewer than three voters acknowledges no batch. The choice of a destination counts missing voters.

A check in the control cell alone would miss a recovery during the move.

**Cost.** A move into a recovered cell waits for its repair.

**Test.** `TestMoveWaitsForADestinationWithOneVoter`.
