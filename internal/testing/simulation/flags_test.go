package simulation

import "flag"

// The defaults select the quick set. The build tag "long" changes them.
var (
	firstSeed       = flag.Uint64("first-seed", 1, "first seed of the randomized tests")
	seedCount       = flag.Uint64("seed-count", 3, "number of consecutive seeds of the randomized tests")
	crashPointCount = flag.Int("crash-points", 2, "number of evenly spaced crash points per scenario")
	partitionStride = flag.Int("partition-stride", 7, "test one in this many partial partitions")
)
