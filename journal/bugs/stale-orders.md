# A paused control leader put voters on removed and reserved nodes

**Cases:** `stale-order-to-removed-node`, `stale-order-passes-guard`.

An independent tester of maintenance paused the control leader between its plan and its orders. Its successor removed or
reserved the planned destination. The old orders then moved voters there, `status` stayed `HEALTHY`, and the permitted stops
cost two cells their majority.

**Cause.** An order carried only the control epoch, which no election changes. A cell had no permit for a node that was not
its member, so it counted the destination as available.

**Fix.** The routing map lists every node that is or can still become a member, and stopping one needs that cell's permit.

- The leader commits a destination to the map before it orders the copy. A deposed leader cannot.
- An order names the descriptor from which it was derived, and every accepted order raises the version, even a repeated grant.
  The permit for the destination therefore invalidates the old order.
- A node leaves a cell's entry only after an empty order has succeeded.
- `status` reports a voter on a node that the map does not list.

| Order | Why an old one is harmless |
|---|---|
| Replacement, cancellation, release, transfer, a round's grant | It names its descriptor |
| A command's grant | The cell checks it against its current members, and a round releases an unknown permit |
| The release after a refused command | It names the descriptor that the grant returned before a new leadership check |
| `BootstrapReplica` | See [stale-bootstrap](stale-bootstrap.md) |
| `DeleteCell` | IDs are never reused, and the node checks its own map and the replica's contents |
| The start of a split or merge | It names the descriptor, which a cancellation changes |
| `ReconcileMove` | The source records a canceled move |
| `PushRoutingMap` | Versions only rise |

**Options.** A fence by the control cell's Raft term needs an order to every cell at each election, and misses the cells that
are down. Conditional grants for commands would refuse a wave whenever one of its cells advances a replacement.

**Cost.** One more log entry in the cell for each node that leaves it, and one commit of the control cell before a round's
copies. An order that meets a concurrent change waits for the next round. A cell whose leader runs protocol version 5
ignores the expected descriptor.

**Tests.** `TestAnyOrderInvalidatesThoseOfAnEarlierDescriptor`, `TestGuardWithFormerMembersLostDisksAndPausedLeaders`.
The latter's history of a paused drain first passed on cc5e1e73, because the next leader completed the drain. With that leader cut
off from the cell until the drain is canceled, that history alone fails there with 5 of 8 seeds.
