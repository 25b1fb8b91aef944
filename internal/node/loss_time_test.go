package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func TestRecoveryPlanDoesNotTakeItsTimeFromAnUncommittedEntry(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		config := client.Config{Endpoints: []string{r.w.address}, Network: r.network.NewEndpoint("stale")}
		staleClient, err := client.New(t.Context(), config)
		require.NoError(t, err)
		defer staleClient.Close()
		putStaleObject := func(key string) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := staleClient.PutObject(ctx, &cellindexv1.PutObjectRequest{
				Account: testAccount, Bucket: r.findBucket(testCell), Key: key, Etag: "etag",
			})
			return err
		}
		time.Sleep(5 * time.Second)
		require.NoError(t, putStaleObject("replicated"))
		for _, host := range []string{"b", "c"} {
			r.setBlocked("stale", host, true)
		}
		for _, host := range []string{"b", "c", "client"} {
			r.setBlocked("a", host, true)
		}
		// No other node learns that the next term discards the entries of a.
		for _, other := range append([]*testMachine{r.w}, r.spares...) {
			r.setBlocked("b", other.name, true)
			r.setBlocked("c", other.name, true)
		}
		require.NoError(t, r.putObject(testCell, "lost"))
		acknowledgementTime := time.Now()
		time.Sleep(time.Millisecond)
		require.Error(t, putStaleObject("uncommitted"))

		r.b.powerOff()
		r.c.powerOff()
		r.setBlocked("a", "client", false)
		time.Sleep(5 * time.Second)
		plan, err := r.recoverCell("b", "c")
		require.NoError(t, err)
		r.requireKeys(testCell, "replicated", "uncommitted")
		require.WithinRange(t, plan.AffectedBuckets.Since.AsTime(),
			acknowledgementTime.Add(-10*time.Second), acknowledgementTime)
	})
}

func TestRecoveryPlanDoesNotTakeItsTimeFromADiscardedIncarnation(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		r.recoverWithoutAAndB()
		r.restartOnly("a", "a2", "a3", "b2", "b3", "c2", "c3", "w")
		time.Sleep(5 * time.Second)
		plan, err := r.recoverCell("b", "c")
		require.NoError(t, err)
		require.EqualValues(t, 1, plan.AffectedBuckets.BucketCount)
		require.Nil(t, plan.AffectedBuckets.Since, "a discarded majority can commit after its successor")
	})
}
