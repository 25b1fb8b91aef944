//go:build long

package simulation

import "math"

func init() { *seedCount, *crashPointCount, *partitionStride = 300, math.MaxInt, 1 }
