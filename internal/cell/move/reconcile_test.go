package move

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestMeasureSpanRefusesASpanThatTheSourceDoesNotOwnEntirely(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		measureSpan := func(span routing.Span) codes.Code {
			sendRequest := func(ctx context.Context, source peerpb.TransferServiceClient) (*peerpb.SpanSize, error) {
				return source.MeasureSpan(ctx, newMove(span, 1, 3).Proto())
			}
			_, err := callLeader(t.Context(), r.config, 1, sendRequest)
			return status.Code(err)
		}
		require.Equal(t, codes.OK, measureSpan(routing.FullSpan))
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
		require.Equal(t, codes.FailedPrecondition, measureSpan(bucketSpan))
		require.Equal(t, codes.FailedPrecondition, measureSpan(routing.FullSpan))
	})
}
