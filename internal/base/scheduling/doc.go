// Package scheduling gives long-running goroutines a lower priority than those
// that handle messages. The Go scheduler has no priorities, and preempts a
// goroutine only after 10 ms, so the long-running ones yield voluntarily.
//
// journal/tail-latency.md has the measurements.
package scheduling
