package bucketrestore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/replica"
)

func TestAttemptThatLosesTheLeadershipIsRetried(t *testing.T) {
	for _, cause := range []error{&replica.NotLeaderError{}, replica.ErrOutcomeUnknown} {
		err := convertAttemptError(fmt.Errorf("confirm the leadership: %w", cause))
		require.ErrorIs(t, err, cellindexv1.Error_UNAVAILABLE)
	}
	require.NoError(t, convertAttemptError(nil))
}
