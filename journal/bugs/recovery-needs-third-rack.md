# The recoveries were refused while one of three racks was down

**Case:** `control-recover-needs-third-rack`.

An independent tester of membership lost one of three racks and another control node. `control recover` found no node for
its third voter, and no node could join without the control cell. `cell restore` and `cell recreate` had the same rule.

**Cause.** Placement waived the zone rule for a cell that lacks replicas, and never the rack rule.

**Fix.** While fewer than three racks answer, a replica that no node can take by the rules goes to a full rack. The others are
still spread first. The balancer breaks up that majority when the rack returns. The same applies to a cell that grows to three
voters after `cell recover`. The refusal for too few reachable nodes now names its remedy.

**Option.** Two voters would keep the rule, but survive the loss of no node, where three survive any one.

**Cost.** Until the third rack returns, the cell depends on one rack.

**Test.** `TestRecoveriesUseTwoRacksWhileTheThirdIsDown`.
