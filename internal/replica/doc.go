// Package replica runs one replica of a cell: it drives the Raft library, and
// connects it to a log, a store, a state machine and a network. It does not
// interpret the data that it replicates.
//
// # Writes
//
// The log carries effects. The leader evaluates each Command once, in log
// order, against the store plus its own unapplied entries, and replicates the
// resulting key-value batch. It evaluates only after it has applied an entry of
// its own term. Followers apply batches without reading.
//
// # Reads
//
// A leader acknowledges a write only after applying it, and tells followers of
// a commit only after applying it. Its applied state therefore includes
// everything that anyone has observed, unless a newer leader exists. ConfirmRead
// excludes a newer leader by asking a majority for their term. No clock is involved.
//
// # Concurrency
//
// There is no Raft goroutine. The Raft state is guarded by one mutex, under which
// no I/O happens, and the goroutine that has an event processes it: see
// Replica.update. Three goroutines do the work that can block or must recur: the
// log writer, the state machine worker and the ticker.
//
// # Failures
//
// An I/O error, a violated invariant or a panic stops this replica and no other.
// Done and Err report it.
package replica
