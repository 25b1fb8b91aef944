// Package move transfers a span from one cell to another while it serves.
//
// The source's leader runs a sender for each outgoing move, which streams the
// span into the destination's log, compares digests, and takes the cutover steps
// of package ownership. The destination's leader imports the stream and polls the
// source for a decision that it may have missed.
//
// Everything that safety depends on is checked by package ownership inside the
// two logs. This package provides progress only: it keeps no state that a new
// leader cannot rebuild, and any of its goroutines may stop at any point.
package move
