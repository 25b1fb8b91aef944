package index

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The release with protocol version 5 has written these records in the same steps.
func TestRecordOfAStandbyKeepsItsEncodingUntilProtocolV6(t *testing.T) {
	f := newFixtureAt(t, peerpb.ProtocolV5)
	f.putObject("k", "A")
	f.putObject("k", "B")
	requireRecord := func(demotionCount uint64, expected string) {
		require.Equal(t, demotionCount, f.getStandby().DemotionCount)
		stored, _, err := f.store.Get(encodeBucketKey(routing.Position{Key: testBucketKey}))
		require.NoError(t, err)
		require.Equal(t, expected, hex.EncodeToString(stored))
	}
	f.setEarlierGarbage(pb.BucketStandby_WITHHOLD)
	requireRecord(1,
		"0461636d650670686f746f738100070101000180a0f1c2b1348380e2c4f2a29903010100000000010100000000000000"+
			"0100028280e2c4f2a29903")
	f.setEarlierGarbage(pb.BucketStandby_DROP)
	requireRecord(1,
		"0461636d650670686f746f7381000701008480e2c4f2a299030180a0f1c2b1348480e2c4f2a299030101000000000101"+
			"000000000000000100028280e2c4f2a29903")
	f.executeRequest(newPromotion())
	requireRecord(1,
		"0461636d650670686f746f7381000002008480e2c4f2a299030180a0f1c2b1348580e2c4f2a299030101000000000101"+
			"000000000000000100028280e2c4f2a29903")
	f.executeRequest(newDemotion())
	requireRecord(2,
		"0461636d650670686f746f7381000703008680e2c4f2a299030180a0f1c2b1348680e2c4f2a299030101000000000101"+
			"000000000000000100028280e2c4f2a29903")
}
