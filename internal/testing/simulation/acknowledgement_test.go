package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestWriteIsNotAcknowledgedWhileOnlyOneVoterHasSyncedIt(t *testing.T) {
	const syncDuration = 300 * time.Millisecond
	Run(t, Config{}, func(t *testing.T, region *Region) {
		writer, voters := region.NewClient("writer"), region.DataMachines()
		_, err := writer.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket})
		require.NoError(t, err)

		for _, fast := range voters {
			for _, voter := range voters {
				voter.SlowDownSyncs(syncDuration)
			}
			fast.SlowDownSyncs(0)
			start := time.Now()
			_, err := writer.PutObject(t.Context(), &cellindexv1.PutObjectRequest{
				Account: account, Bucket: bucket, Key: key, Etag: fast.Name,
			})
			require.NoError(t, err)
			require.GreaterOrEqual(t, time.Since(start), syncDuration,
				"simulated latency with a fast disk on %s", fast.Name)
		}
	})
}
