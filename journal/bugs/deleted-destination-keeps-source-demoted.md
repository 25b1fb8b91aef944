# The manual promised that a cutover returns the source after its destination's deletion

**Found by** an independent tester of replication. `bucket delete-standby` ran between the demotion and the promotion. The
cutover exited 1, and the source refused writes until `bucket promote --confirm`, which the message names.

**Decision.** The refusal stays, and the manual states it. A deleted bucket leaves no record, so the command cannot tell this
case from a destination that was promoted, freed locations and was then deleted. Nobody has tried to refute that.
