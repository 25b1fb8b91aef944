package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client/replication"
)

// partitionRoleProbe recovers the partition with key. The source of pair is the split bucket.
type partitionRoleProbe struct {
	cutoverProbe
	key string
}

// firstKey and laterKey are in different partitions.
const firstKey, laterKey = "a", "z"

func runWithPartition(t *testing.T, key string, test func(*testing.T, *partitionRoleProbe)) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := &partitionRoleProbe{cutoverProbe{restoreProbe: newRestoreProbe(newBackupRun(region))}, key}
		splitBucket{p.injector}.runOperation(pb.Operation_SPLIT_BUCKET, "m")
		p.pair = newRegionPair(region, startRegion(t, Config{Seed: 1}), bulkName, bulkName)
		p.pair.putLocation(key, "shared")
		p.source = p.pair.Source.LocateKey(bulkName, bulkName, key)
		p.pair.catchUp()
		test(t, p)
	})
}

func TestRecoveredPartitionFreesNoPartOfAReopenedUpload(t *testing.T) {
	runWithPartition(t, laterKey, func(t *testing.T, p *partitionRoleProbe) {
		const etag = "0123456789abcdef0123456789abcdef"
		id := p.pair.callSource(&pb.CreateMultipartUploadRequest{Key: p.key}).GetCreateMultipartUpload().UploadId
		p.pair.callSource(&pb.UploadPartRequest{
			Key: p.key, UploadId: id, PartNumber: 1, Etag: etag, Size: 1, Location: []byte("part"),
		})
		p.loseWrites(func() {
			p.pair.callSource(&pb.CompleteMultipartUploadRequest{
				Key: p.key, UploadId: id, Parts: []*pb.CompletedPart{{PartNumber: 1, Etag: etag}},
			})
			p.cutOver()
		})
		require.NotNil(t, p.pair.getSourceStandby())
		p.pair.callSource(&pb.AbortMultipartUploadRequest{Key: p.key, UploadId: id})
		require.Empty(t, p.pair.collectSourceGarbage(), "the new owner references the part")
	})
}

func TestPartitionThatLostItsPromotionIsNoOwner(t *testing.T) {
	for key, isStandbyRecovered := range map[string]bool{laterKey: true, firstKey: false} {
		t.Run(key, func(t *testing.T) {
			runWithPartition(t, key, func(t *testing.T, p *partitionRoleProbe) {
				if isStandbyRecovered {
					p.cutOver()
				}
				p.loseWrites(func() {
					if !isStandbyRecovered {
						p.cutOver()
					}
					backward := p.pair.reverse()
					backward.putLocation(p.key, "replacement")
					require.NoError(t, backward.run(t.Context(), replication.CutOver))
				})
				time.Sleep(5 * time.Second)
				require.Equal(t, []string{"shared"}, p.pair.reverse().collectSourceGarbage())
				err := putKey(t.Context(), p.pair.Source, p.key)
				require.Empty(t, p.pair.collectSourceGarbage(), "the other region has freed it")
				require.ErrorContains(t, err, "lost a demotion or promotion")
				require.ErrorIs(t, p.pair.run(t.Context(), replication.CatchUp), replication.ErrRefused)
				require.ErrorIs(t, p.pair.reverse().run(t.Context(), replication.CutOver), replication.ErrRefused)

				p.pair.promoteSource()
				p.requireWritable()
			})
		})
	}
}

func (p *partitionRoleProbe) requireWritable() {
	p.pair.putLocation(firstKey, "")
	p.pair.putLocation(laterKey, "")
}

func TestPartitionThatLostNoChangeOfRoleNeedsNoOperator(t *testing.T) {
	runWithPartition(t, laterKey, func(t *testing.T, p *partitionRoleProbe) {
		p.cutOver()
		require.NoError(t, p.pair.reverse().run(t.Context(), replication.CutOver))
		p.loseWrites(func() {
			p.pair.callSource(&pb.PutBucketConfigurationRequest{Name: "policy", Value: []byte("adopted")})
		})
		p.requireWritable()
		require.Equal(t, []string{"shared"}, p.pair.collectSourceGarbage())
	})
}

func TestPartitionThatRevivesADeletedStandbyIsNoOwner(t *testing.T) {
	for name, isRecreated := range map[string]bool{"deleted": false, "created again": true} {
		t.Run(name, func(t *testing.T) {
			runWithPartition(t, laterKey, func(t *testing.T, p *partitionRoleProbe) {
				p.loseWrites(func() {
					p.cutOver()
					require.NoError(t, replication.DeleteStandby(t.Context(), p.pair.Source, bulkName, bulkName))
					if isRecreated {
						p.pair.callSource(&pb.CreateBucketRequest{})
					}
				})
				time.Sleep(5 * time.Second)
				p.pair.reverse().putLocation("later", "later")
				p.pair.Overwrite = true
				require.ErrorIs(t, p.pair.run(t.Context(), replication.CutOver), replication.ErrRefused)
				require.Empty(t, p.pair.collectSourceGarbage())

				p.pair.promoteSource()
				p.requireWritable()
			})
		})
	}
}

func TestPartitionThatIsRecoveredAfterAnAbandonedHandoverCanBePromoted(t *testing.T) {
	runWithPartition(t, laterKey, func(t *testing.T, p *partitionRoleProbe) {
		historyID := p.pair.callSource(&pb.GetBucketRequest{}).GetGetBucket().HistoryId
		_, err := p.pair.Source.RecordHandover(t.Context(), &pb.RecordHandoverRequest{
			Account: bulkName, Bucket: bulkName, DemotionCount: 1, HistoryIds: []uint64{historyID},
		})
		require.NoError(t, err)
		p.loseWrites(func() {})
		time.Sleep(5 * time.Second)
		require.NotNil(t, p.pair.getSourceStandby())
		p.pair.promoteSource()
		p.requireWritable()
	})
}
