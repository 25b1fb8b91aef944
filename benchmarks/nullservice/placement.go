package main

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	replicaCount = 3
	// The standard workload has 300,000 buckets in 128 cells.
	bucketsPerCell       = 2344
	bucketPopularitySkew = 0.9
)

// placement depends only on the numbers of nodes and cells, so all processes compute the same one.
type placement struct {
	// cellNodes holds the node indexes of each cell, the leader's first.
	cellNodes [][replicaCount]int
	// cumulativeWeights holds the popularity of the cells up to and including each one.
	cumulativeWeights []float64
}

// placeCells assigns buckets to random cells, and balances the leaders by load.
func placeCells(nodeCount, cellCount int) (p placement) {
	random := rand.New(rand.NewPCG(1, 2))
	weights := make([]float64, cellCount)
	for rank := range bucketsPerCell * cellCount {
		weights[random.IntN(cellCount)] += math.Pow(float64(rank+1), -bucketPopularitySkew)
	}
	slices.Sort(weights)
	slices.Reverse(weights)
	nodeLoads, totalWeight := make([]float64, nodeCount), 0.0
	for cell, weight := range weights {
		leader := slices.Index(nodeLoads, slices.Min(nodeLoads))
		nodeLoads[leader] += weight
		nodes := [replicaCount]int{leader, (2 * cell) % nodeCount, (2*cell + 1 + 2*(cell/nodeCount)) % nodeCount}
		for i := 1; i < replicaCount; i++ {
			for slices.Contains(nodes[:i], nodes[i]) {
				nodes[i] = (nodes[i] + 1) % nodeCount
			}
		}
		totalWeight += weight
		p.cellNodes = append(p.cellNodes, nodes)
		p.cumulativeWeights = append(p.cumulativeWeights, totalWeight)
	}
	return p
}

// drawIndex returns an index with a probability in proportion to its weight.
func drawIndex(cumulativeWeights []float64) int {
	index, _ := slices.BinarySearch(cumulativeWeights, rand.Float64()*cumulativeWeights[len(cumulativeWeights)-1])
	return index
}
