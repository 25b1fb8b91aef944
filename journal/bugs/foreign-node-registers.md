# Nodes of a lost region registered with the restored one

Found by an independent tester of the operator's tools. A region was restored at its old control addresses, and three old nodes returned at
new addresses. They entered the new region's map, where they counted as unreachable, also against the map quorum.

**Cause.** A node registers with the control cell of its own map, and the leader there compared no region ID.

**Fix.** The leader refuses a node whose report names another region. It fetches that report already to check the address. A new node
reports no region, and the previous release reports the same field, so both still register. A field in the request was rejected, because
the previous release would not set it.

**Cost.** None. Nodes that have registered in this way stay in the map until `node remove`.

**Test.** `TestNodeOfAnotherRegionDoesNotRegister`.
