# `control recover` replaced an intact control cell

**Case:** `control-recover-intact`.

**Found by** independent testers of the control plane and of the operator's tools, on real processes.

**Symptom.** An endpoint that alone could not reach the control nodes replaced the intact cell.

**Cause.** Only the endpoint looked for the voters.

**Fix.** Every reachable node looks for them, and most must answer.

**Test.** `TestControlRecoveryIsRefusedWhileOtherNodesReachTheControlCell`.
