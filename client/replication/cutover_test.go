package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestOwnerWithoutADemotionCountIsPromotedOnlyInProtocolV5(t *testing.T) {
	demoted := checkpoint{IsDemoted: true, SourceDemotionCount: 1}
	pair := bucketPair{
		source:      &bucketState{Standby: &cellindexv1.BucketStandby{Checkpoint: demoted.encode()}},
		destination: &bucketState{},
	}
	require.True(t, pair.isDestinationPromoted())
	pair.destination.Revision = new(uint64)
	require.False(t, pair.isDestinationPromoted())
}
