# A former member's descriptor hid the voters of a cell that was down

**Cases:** `former-member-hides-voters`, `former-member-hides-control-voters`, `former-member-replaces-healthy-control`.

Independent testers of maintenance and of membership restarted a replaced node while its former cell was down or out of its
reach. `node remove` accepted all three real voters, whose erasure lost an acknowledged object. `control recover` asked for
no `--confirm-stopped`, and replaced a healthy control cell.

**Cause.** `status.CellView` took the members from the newest reachable descriptor, and used the routing map only without one.

**Fix.** Only a serving cell's descriptor is trusted. For any other, each further node of the map that is unreachable or has a
replica counts as a voter. The guard, `status` and `control recover` all read that view. Permits and the end of a drain use
the union of both lists. `control recover` is also refused while most mapped replicas are starting.

**Options.** The map has no descriptor version, so neither list is known to be newer. Preferring the map would be wrong on a
node whose map is old.

**Cost.** While such a cell is down, `status` lists the former voters beside the real ones, and `control recover` can ask for a
former one in `--confirm-stopped`.

**Tests.** `TestFormerControlMemberHidesNoVoterFromARecovery`, `TestGuardWithFormerMembersLostDisksAndPausedLeaders`.
