// Package admission decides when and where the calls to a node's cells run, and
// which of them are refused.
//
// Each cell has its own Queue. While a cell is lightly loaded, its calls run
// inline, on the goroutine that read them from the network, because waking
// another goroutine costs more than a cached read. A cell that is busy, or whose
// disk is slow, uses its own workers instead, and they yield the processor to all
// other work between batches. So one cell can occupy neither a connection nor
// the node's cores.
//
// Within a cell, accounts are served in round-robin order. Only an account that
// exceeds its share accumulates a backlog, so it is the first to be refused.
//
// All types are safe for concurrent use.
package admission
