// Package transport connects the processes of a region.
//
// A Server accepts two kinds of connection on one port. gRPC carries the public
// unary API and all administrative traffic; a Pool holds the outgoing
// connections. A Stream carries the request path: client calls and Raft
// messages. It sends length-prefixed messages in both directions, and batches
// without timers: all messages that are queued while one write is in progress
// leave together in the next, which this package calls a frame.
//
// The package does not interpret messages and does not authorize peers. All
// sockets come from a Network and all timers from package time, so it runs
// unchanged in a simulation. Exported types are safe for concurrent use.
package transport
