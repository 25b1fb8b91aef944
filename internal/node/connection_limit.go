package node

import "github.com/vokara/cellindex/internal/rpc/transport"

const (
	// The divisors give shares of the process's file descriptors, beside those of transport.GetConnectionLimit.
	tableDescriptorDivisor = 4
	httpDescriptorDivisor  = 16
	maxHTTPConnections     = 1024

	// An idle connection takes about 18 KB, so connections get a little over half of the heap.
	heapBytesPerConnection = 32 << 10
	// minHeapConnectionLimit keeps a node with little memory usable by thousands of front ends.
	minHeapConnectionLimit = 16384
)

// getMaxConnections returns the number of connections that fit in HeapBytes, or 0 if that is not set.
func (c *Config) getMaxConnections() int {
	if c.HeapBytes == 0 {
		return 0
	}
	return max(int(c.HeapBytes/heapBytesPerConnection), minHeapConnectionLimit)
}

func getHTTPConnectionLimit() int {
	return min(transport.GetDescriptorLimit()/httpDescriptorDivisor, maxHTTPConnections)
}
