// Package cell is the state machine of a data cell. It joins package index, which
// evaluates requests, to package replica, which replicates their effects.
//
// It adds what a request needs beyond the data model:
//
//   - Ownership. A mutation is checked against the cell's spans in log order. A
//     key that the cell does not own gets a redirect, never "not found".
//   - Time. Cell time advances by the leader's monotonic clock and is logged with
//     each entry. A span's time is cell time plus an offset that moves with it.
//   - Exactly-once retries, by package dedup.
//   - Isolation of long scans, which continue in a queue that no other call waits for.
//   - The storage side of a move, which package move drives through a Leader.
//
// Followers apply effects and evaluate nothing, so nearly all in-memory state
// belongs to a Leader, which is rebuilt from the store for each term.
package cell
