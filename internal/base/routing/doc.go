// Package routing maps each bucket to the cell that owns it.
//
// A lookup is a keyed hash and a binary search in a Map, and performs no I/O,
// so it succeeds while the control cell is unavailable. A stale Map is safe: a
// cell redirects requests for a key that it does not own. A Map is immutable
// and safe for concurrent use.
package routing
