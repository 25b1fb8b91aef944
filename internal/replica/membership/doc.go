// Package membership holds the rules for the members of a cell: how a replacement edits
// the descriptor, when enough voters are available, and which Raft configuration results.
//
// Its functions read and edit only their arguments. They perform no I/O and read no clock.
package membership
