# `cell remove` waited for a destination under maintenance

**Case:** `cell-remove-blocked`.

**Found by** independent testers of the control plane and of the operator's tools.

**Symptom.** `cell remove` waited for a cell under maintenance, although two others were healthy.

**Cause.** It chose the smallest cell, whatever its health. So did the balancer.

**Fix.** Both choose only cells with all their voters.

An addition or removal of cells that can start no move now names what it waits for.

**Test.** `TestCellRemovalAvoidsADestinationThatLacksAVoter`.
