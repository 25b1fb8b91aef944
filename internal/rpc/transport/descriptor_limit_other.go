//go:build !unix

package transport

import "math"

// GetDescriptorLimit returns the current limit on the file descriptors of this process.
func GetDescriptorLimit() int { return math.MaxInt32 }
