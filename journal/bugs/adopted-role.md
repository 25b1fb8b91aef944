# A recovered partition adopted a role for versions that it did not own

**Found** by reading the fix of [lost demotions](lost-demotion.md) together with the exchange of a split bucket's state.
That fix stops a recovered bucket whose demotion count is too low. A recovered partition takes the count and the role from
the other partitions within seconds, but keeps its old versions, uploads and garbage. The simulation showed three results:

| The partition had lost | It adopted | Result |
|---|---|---|
| The completion of an upload, and the demotion | A standby that delivers its earlier garbage | An abort freed a part that the new owner referenced |
| Its last replicated changes, and the promotion. Or a cutover and its reversal | An owner | It freed a location that the other region had freed |
| The demotion, and the deletion of the standby | Nothing: the others adopted its count | The first partition, whose history the handover lists, reported an owner. A cutover with `--overwrite` from it replaced the real owner's versions |

A fourth was an outage. After a cutover that had ended before its demotion, a recovered later partition refused writes
permanently: the first one reported an owner, so `bucket promote` did nothing. It now makes the whole bucket a standby.

**Invariant: a partition does not come to own a location by adopting a change of role.** `adoptStateAfterRecovery` has it:

- A partition that has missed a demotion disowns its garbage and its open uploads. Those bytes are never freed.
- If it has versions from before a change of role and would be an owner, the whole bucket becomes a standby without a
  source, which withholds its garbage. `bucket promote --confirm` states the risk and ends that, as for an unsplit bucket.
- The count does not fall. This replaces the rules by which recovered versions gave a later bucket their role and count.

| Option | Why not |
|---|---|
| Keep the partition's own role, and let all adopt it | `--cutover` would then repeat without a flag, and undo the later writes of the intact partitions |
| Stop only the recovered partition | The first partition answers for the bucket's role, so no command would show or end that state |
| Disown the versions one by one | They would stay readable without their bytes, and nobody would be told |

The cost is that the intact partitions refuse writes until the confirmation. That needs a recovery to a state before a
promotion. `TestPartitionThatLostNoChangeOfRoleNeedsNoOperator` checks that any other needs no operator.
