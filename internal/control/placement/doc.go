// Package placement decides which nodes host each cell, and which nodes may stop
// together. It performs no I/O, and equal arguments give equal results.
//
// Placement obeys two rules: no failure domain of a protected level holds a majority
// of a cell (see routing.Topology), and a node takes no replica that exceeds its free
// space or its replica limit. Among the remaining choices it prefers, in this order:
//
//  1. that two cells share at most a minority of their nodes, so that losing
//     every node of one cell costs no other cell its majority;
//  2. distinct zones and racks, also for five replicas or two zones;
//  3. nodes on which no cell is hot;
//  4. replica counts in proportion to the square root of each node's cores.
package placement

// CountMajority returns the size of a majority of voterCount voters.
func CountMajority(voterCount int) int { return voterCount/2 + 1 }
