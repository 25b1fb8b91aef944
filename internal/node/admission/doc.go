// Package admission decides when the calls to a node's cells run, and
// which of them are refused.
//
// Each cell has its own Queue. Queues take turns on the node's event loop, with one
// short batch of calls each. So a cell that is flooded, or whose disk is slow, can
// occupy neither a connection nor the node's cores. The batches of a cell with a long
// backlog yield to the node's other tasks.
//
// Within a cell, accounts are served in round-robin order. Only an account that
// exceeds its share accumulates a backlog, so it is the first to be refused.
//
// All types are safe for concurrent use.
package admission
