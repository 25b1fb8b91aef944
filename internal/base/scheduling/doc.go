// Package scheduling decides what runs on the cores of a node.
//
// A Loop runs the request path, as short tasks on as few threads as possible. Long-running
// goroutines get a lower priority. The Go scheduler has no priorities, and preempts a
// goroutine only after 10 ms, so they yield voluntarily through a Pacer. They share the node's Budget.
//
// journal/event-loops.md, journal/deferred-tasks.md and journal/tail-latency.md have the measurements.
package scheduling
