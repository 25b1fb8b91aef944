package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBucketsPartitionAllDurations(t *testing.T) {
	for bucket := range Bucket(BucketCount) {
		require.Equal(t, bucket, FindBucket(bucket.LowerBound()))
		require.Equal(t, bucket, FindBucket((bucket+1).LowerBound()-1))
	}
	require.Equal(t, Bucket(0), FindBucket(-time.Second))
	require.Equal(t, Bucket(BucketCount-1), FindBucket(24*time.Hour))
	require.Equal(t, time.Millisecond, Bucket(20).LowerBound(), "the numbering is part of the call protocol")
}

func TestEstimatesAreWithinAnEighth(t *testing.T) {
	var histogram Histogram
	require.Zero(t, histogram.Load().EstimateQuantile(0.5))
	for i := range time.Duration(1000) {
		histogram.Add(i * time.Millisecond)
	}
	counts := histogram.Load()
	require.InEpsilon(t, 0.5, counts.EstimateQuantile(0.5).Seconds(), 0.125)
	require.InEpsilon(t, 0.99, counts.EstimateQuantile(0.99).Seconds(), 0.125)
	require.InEpsilon(t, 499.5, counts.EstimateSum(), 0.125)
}
