package cell

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func TestRecentChangesListNothingForATimeWhoseBucketsTheyHaveEvicted(t *testing.T) {
	recent := spanChanges{recent: new(recentChanges), timeOffset: time.Hour}
	for i := range maxRecentBucketCount + 2 {
		var key routing.Key
		binary.BigEndian.PutUint32(key[:], uint32(i))
		recent.recent.recordEntry(time.Duration(i+1), []routing.Key{key})
	}
	_, isKnown := recent.ListChanged(routing.FullSpan, time.Hour+1)
	require.False(t, isKnown)
	keys, isKnown := recent.ListChanged(routing.FullSpan, time.Hour+2)
	require.True(t, isKnown)
	require.Len(t, keys, maxRecentBucketCount)
}
