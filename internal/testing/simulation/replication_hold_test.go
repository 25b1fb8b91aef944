package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client/replication"
)

func TestSourceFreesNoLocationOfALaggingStandby(t *testing.T) {
	runWithPartition(t, laterKey, func(t *testing.T, p *partitionRoleProbe) {
		stop := p.pair.follow()
		p.pair.putLocation(p.key, "replicated")
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"shared"}, p.pair.collectSourceGarbage())
		require.Error(t, stop())

		p.pair.putLocation(p.key, "lost in the lag")
		backward := p.pair.reverse()
		backward.promoteSource()
		require.Empty(t, p.pair.collectSourceGarbage())
		backward.Overwrite = true
		backward.catchUp()
		require.Empty(t, p.pair.collectSourceGarbage())
	})
}

func TestFollowerRenewsAnExpiredHoldOnceItHasCaughtUp(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		require.NoError(t, p.source.updateRetention(&pb.UpdateRetentionRequest{
			ChangeFeed: &pb.ChangeFeedSettings{Retention: durationpb.New(time.Minute)}, Confirmed: true,
		}))
		p.catchUp()
		time.Sleep(65 * time.Second)
		p.putLocation("k", "replicated")
		stop := p.follow()
		time.Sleep(3 * time.Second)
		require.Error(t, stop())
		p.requireEqualBuckets()
		p.putLocation("k", "lost in the lag")
		require.Empty(t, p.collectSourceGarbage())
	})
}

func TestPromotedStandbyFreesNoLocationOfItsOwnStandby(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("k", "replicated")
		p.catchUp()
		onward := p.reverse()
		onward.Destination = startRegion(t, Config{Seed: 2}).NewClient(ClientHosts[1])
		onward.catchUp()
		require.NoError(t, p.run(t.Context(), replication.CutOver))
		onward.putLocation("k", "later")
		require.Empty(t, onward.collectSourceGarbage())
		onward.catchUp()
		require.Equal(t, []string{"replicated"}, onward.collectSourceGarbage())
	})
}
