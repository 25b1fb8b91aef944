# A control leader could not publish its own new address

**Cases:** `all-addresses-change`, `control-leader-address-changes`.

An independent tester of disks and addresses restarted all nodes at new addresses. Every cell elected a leader, but after 120 s the routing
map was unchanged and a new client read 0 of 4 objects. One moved control node that won the election stopped the control cell in the same way.

## Cause

A node registered with the control leader at that leader's address in the map, which only a registration can change. The existing test built
and pushed the new map itself.

## Fix

A node that has a map first offers its registration to itself. The leader thus publishes its own address, and the others then find it in the
newer map. The search for the leader also continues where the previous attempt ended, so one silent address cannot use up every attempt.

Calling every `--join` address was rejected, because that list can have as many entries as the region has nodes.

## Cost

One local call for each attempt.

## Test

`TestControlCellPublishesNewAddresses`.
