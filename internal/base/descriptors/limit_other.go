//go:build !unix

package descriptors

import "math"

func getProcessLimit() int { return math.MaxInt32 }
