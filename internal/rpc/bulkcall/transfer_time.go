package bulkcall

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	// segmentSizeHeader announces the size of a batch's largest segment, because a node cannot see the
	// progress within a message.
	segmentSizeHeader = "cellindex-segment-size"
	// transferTimePerMessageSize is the time for TargetMessageSize at the lowest rate that a node accepts.
	transferTimePerMessageSize = 10 * time.Second
)

// getExtraTransferTime returns how much longer than an ordinary segment one of size bytes may take.
func getExtraTransferTime(size int) time.Duration {
	return time.Duration(max(min(size, MaxBatchSize)/TargetMessageSize-1, 0)) * transferTimePerMessageSize
}

// announceSegmentSize returns the context for a batch of segments, and its extra transfer time.
func announceSegmentSize(ctx context.Context, segments []*cellindexv1.ImportSegment) (context.Context, time.Duration) {
	size := 0
	for _, segment := range segments {
		size = max(size, segment.SizeVT())
	}
	return metadata.AppendToOutgoingContext(ctx, segmentSizeHeader, strconv.Itoa(size)), getExtraTransferTime(size)
}

// getSegmentTimeout returns how long the handler with ctx waits for each segment.
func getSegmentTimeout(ctx context.Context) time.Duration {
	size := 0
	for _, value := range metadata.ValueFromIncomingContext(ctx, segmentSizeHeader) {
		size, _ = strconv.Atoi(value) // An invalid value gives no extra time.
	}
	return importIdleTimeout + getExtraTransferTime(size)
}
