# Replica placement

**Problem.** Losing every machine of one cell must cost no other cell its majority, so two cells of three replicas may share
at most one node. For 128 cells on 36 nodes in 3 racks that is a 12 × 12 Latin square that is 89% full.

| Option | Result |
|---|---|
| Algebraic block design | Not built. It needs equal racks, and gives no answer for a repair or a drain |
| Greedy: each replica goes to the node with the least excess overlap, then the fewest replicas | Overlap 1 for 36 nodes in 6 racks and 48 in 8; overlap 2 for 36 in 3 |
| Greedy, then a local search that also takes moves without gain (chosen) | Overlap 1 for all three |

Repairs, drains and rebalancing use only the greedy step, because each of their moves copies data.

Two mistakes showed in tests of the whole control cell. Rebalancing at first accepted no move that made the counts uneven, so
overlap stayed at 2 after 6 nodes had grown to 12; a move that removes overlap may now go to a node with an equal count.
Five replicas used the rack limit of two although six racks existed, so two lost racks stopped cells; distinct racks are now preferred.

The penalty of a node is computed from the cells on the replica's peers, not from a matrix of node pairs. The same code then
covers five replicas, where the limit is on triples.

The largest safe subset and the fewest restart waves are independent-set and colouring problems. Both use first fit over
32 orders. Waves start from rack order, which bounds them by the rack count; reordering whole waves merges racks that share no
cell, and takes 400 nodes in 12 racks with 128 cells to the optimum of 3 waves plus the canary.

`go test -bench FullRegion ./internal/placement`, 1,000 nodes and 8,192 cells, two iterations on a shared AMD EPYC machine:

| Operation | Time |
|---|---|
| Place the region | 399 ms |
| Plan a drain of 30% of the nodes | 177 ms |
| Look for a rebalancing move | 40 ms |
| Check a stop of 300 nodes | 1.4 ms |
| Largest safe subset of them | 7 ms |
| Plan restart waves | 65 ms |
