package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/verify/check"
)

func TestFailedAuditKeepsTheCallsAndIsInconclusive(t *testing.T) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, region *Region) {
		load := region.StartLoad()
		load.Stop()
		PowerOff(region.Machines...)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()

		recorded, err := load.Finish(ctx)
		require.ErrorContains(t, err, "final audit")
		require.NotEmpty(t, recorded.Calls)
		violations := check.Histories(time.Minute, recorded).Violations
		for _, bucket := range load.Buckets() {
			require.Contains(t, violations, check.Violation{
				Guarantee: check.Conclusive, Subject: bucket, Message: "the bucket has calls but no audit",
			})
		}
	})
}
