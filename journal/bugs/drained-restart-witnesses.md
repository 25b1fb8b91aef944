# A region waited for drained witnesses after a power loss

**Case:** `power-loss-after-drain`.

An independent tester of maintenance cut the power just after the drain of one of four racks, and kept another rack down.
11 of 12 cells did not serve after 90 s.

**Cause.** A follower records its members in the manifest every 500 ms. The outdated manifests kept the drained nodes as
witnesses, and one silent witness made their rack a silent domain.

**Fix.** A silent peer that the routing map marks as drained or removed does not count, and takes the place of no other witness.
It is still asked, so its objection holds. The quorum is then the one that the node would have used with a current manifest.
A drain now also succeeds only in the round after the nodes have been sent the map without its replicas.

**Option.** Letting the drain wait for the manifests would make it depend on every follower, also on one that is down.

**Cost.** A drain ends one round later.

**Test.** `TestPeersThatHaveLeftDoNotCountAsSilentWitnesses`.
