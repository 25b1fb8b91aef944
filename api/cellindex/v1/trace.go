package cellindexv1

import (
	"context"
	"time"
)

const (
	// maxTraceParentSize is that of a W3C traceparent of version 0.
	maxTraceParentSize = 55
	// maxReportedIDSize is that of the longest valid request ID.
	maxReportedIDSize = 128
)

// Trace relates calls to the logs of nodes, and reports where their time went.
type Trace struct {
	// Parent is a W3C traceparent. A node logs its first 55 bytes if the call is slow.
	Parent string
	// Observe, unless it is nil, is called for each cell that a call needs, also after a failure. The cells
	// of one call can be reported concurrently.
	Observe func(CellTiming)
}

// CellTiming describes the part of a call that one cell has served.
type CellTiming struct {
	Cell CellID
	// RequestID is empty for a read.
	RequestID    string
	AttemptCount int
	// Total includes all attempts, the network and the client's own queue.
	Total time.Duration
	// Queue is the wait for admission in the last reply of a node, and Execution the time of its read or commit.
	// Both are 0 if no node has executed the call.
	Queue, Execution time.Duration
}

type traceKey struct{}

// WithTrace returns a context whose calls of a Go client use trace.
func WithTrace(ctx context.Context, trace Trace) context.Context {
	trace.Parent = TruncateTraceParent(trace.Parent)
	return context.WithValue(ctx, traceKey{}, trace)
}

// FindTrace returns the Trace of a result of WithTrace.
func FindTrace(ctx context.Context) (_ Trace, isTraced bool) {
	trace, isTraced := ctx.Value(traceKey{}).(Trace)
	return trace, isTraced
}

// TruncateRequestID bounds what a log line or a header repeats of an invalid request ID.
func TruncateRequestID(id string) string { return id[:min(len(id), maxReportedIDSize)] }

// TruncateTraceParent returns the part of parent that a node logs.
func TruncateTraceParent(parent string) string { return parent[:min(len(parent), maxTraceParentSize)] }
