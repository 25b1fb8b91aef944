package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client/replication"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestResumedGarbageStopsNoWriteOfARestoredOwner(t *testing.T) {
	runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
		p.setWindow(time.Hour)
		drill := p.startDrill()
		p.cutOver()
		require.NoError(t, p.pair.reverse().run(t.Context(), replication.CutOver))
		toCopy := p.pair
		toCopy.Destination, toCopy.Overwrite = drill.NewClient(ClientHosts[0]), true
		toCopy.catchUp()
		require.NoError(t, toCopy.run(t.Context(), replication.CutOver))
		require.NoError(t, putKey(t.Context(), toCopy.Destination, key))

		p.waitForBackup()
		require.NoError(t, drill.promoteCopy(false))
		err := putKey(t.Context(), toCopy.Destination, key)
		knownissue.ExpectFailure(t, "resume-stops-restored-owner",
			err != nil && strings.Contains(err.Error(), "lost a demotion"))
		toCopy.reverse().promoteSource()
		require.NoError(t, putKey(t.Context(), toCopy.Destination, key))
	})
}

func TestLatePutVersionRevivesNoDeletedVersion(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		put := &pb.PutVersionRequest{Version: &pb.ObjectVersion{Key: "k", WriteId: 7}, AllowMissingLocations: true}
		p.callSource(put)
		p.callSource(&pb.DeleteObjectRequest{Key: "k", VersionId: "null"})
		p.callSource(put)
		_, err := p.trySource(&pb.GetObjectRequest{Key: "k"})
		knownissue.ExpectFailure(t, "late-putversion-revives-deletion", err == nil)
	})
}

func TestOverwrittenDestinationFreesItsOwnGarbage(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		backward := p.reverse()
		backward.callSource(&pb.CreateBucketRequest{})
		backward.putLocation("k", "only in the destination")
		backward.callSource(&pb.DeleteObjectRequest{Key: "k"})
		p.Overwrite = true
		p.catchUp()
		knownissue.ExpectFailure(t, "demotion-drops-garbage", len(backward.collectSourceGarbage()) == 0)
	})
}
