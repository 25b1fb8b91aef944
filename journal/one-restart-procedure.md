# One procedure to restart a cell

## Problem

`cell recover`, its `--from-archive` variant, `cell restore` and `cell recreate` each had their own sequence of steps. Four functions
assembled the initial effects, two numbered the incarnation, and five decided whether the state could reference freed locations.
They had drifted apart:

- Only `cell recover` distrusted the wall clock, and only it refused a cell whose replica followed a leader.
- A dry run of `cell restore` was refused without `--accept-freed-locations`, where the other commands printed the risk in their plan.
- Restore and recreation looked for missing nodes only in the routing map, and ignored the descriptors that they had just read.

## Decision

A `Source` selects a state and names its own confirmations. Everything else is `Restart`: plan, check, fence, start. The region restore
shares `InitialState` and the verdict type.

| Question | Options | Decision |
|---|---|---|
| One call, or steps that the caller runs | A restore stages its stores for minutes between the check and the fence, outside the control leader's goroutine. An archive stops the cell and plans again between the fence and the start | Three methods. `Fence` itself checks the confirmation, so no caller can omit that |
| Numbering | Always the next number; always one derived from the map version; the next number with that one as a minimum if no replica is kept | The third. The first can repeat an incarnation of a release without fences, of which a cell without replicas has no record. The second gives every `cell recover` a 13-digit number, and the detection of a recovered copy of the region relies on both choosing the same one |
| When to close the release limit | Before the fence, or after it | After it. Closing cannot be undone, and would stop the garbage of a cell whose recovery is then refused. The price is that the verdict can worsen after the fence, and the command then fails with exit code 1 |
| Fold `control recover` in | It has no source, no ownership and no locations | No. It shares only the check of stopped nodes |

## Size

Lines without tests and generated code.

| Part | At 6d4c551 | After |
|---|---|---|
| `internal/control/recovery`, and restore and recreation in `internal/control` | 2,135 | 1,689 |
| The restore of a region in `internal/control/bootstrap` | 643 | 511 |
| Inspection on the node, and the commands | 1,241 | 1,478 |

The first two rows fall by 21%, but not through the common procedure alone: they also lose the code for old programs, the resume clock,
and the checks that the release limit replaces. The third grows by the new confirmations and the list of uncommitted keys.

## Wrong guesses

- The archive of a majority that returns within the grace period was expected to stay verified. It does not: a new incarnation
  requests a limit as time passes, whether or not it has garbage.
- The region restore's check of a handed-off copy looked redundant once every such restore needs a flag. Its test showed otherwise: the
  lost cell's mark is evidence of a release, and the flag that every run passes would have accepted it. The check stayed, and now needs
  that mark.
- Without a control cell, each plan waits 5 s for one. Two tests had planned and confirmed at the same simulated instant, and failed
  when a learner became a voter in between. The command is right to refuse then.
