// Package concurrent provides waits that end with a context, a bounded parallel loop, and a
// copy-on-write map for tables that are read on the request path and rarely changed.
package concurrent
