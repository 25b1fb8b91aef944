package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/client/replication"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

func (p regionPair) getSourceStandby() *pb.BucketStandby {
	return p.callSource(&pb.GetBucketStandbyRequest{}).GetGetBucketStandby().Standby
}

// interruptCutoverAfterDemotion leaves two standbys, of which the destination lacks an acknowledged write.
func (p regionPair) interruptCutoverAfterDemotion() {
	for delay, writeCount := time.Duration(0), 0; p.getSourceStandby() == nil; delay += time.Millisecond {
		ctx, cancel := context.WithTimeout(p.t.Context(), delay)
		p.ReportProgress = func(replication.Progress) {
			writeCount++
			_ = putKey(p.t.Context(), p.Source, fmt.Sprint("key-", writeCount)) // It fails after the demotion.
		}
		require.Error(p.t, p.run(ctx, replication.CutOver))
		cancel()
		time.Sleep(100 * time.Millisecond) // An abandoned call can still commit.
	}
	require.NotEqual(p.t, p.exportLines(p.Source), p.exportLines(p.Destination))
}

func TestInterruptedCutoverCannotBeReversed(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		require.NoError(t, p.run(t.Context(), replication.CutOver)) // The next destination has been demoted before.
		p = p.reverse()
		p.catchUp()
		p.interruptCutoverAfterDemotion()
		require.Equal(t, pb.BucketStandby_WITHHOLD, p.getSourceStandby().EarlierGarbage)
		acknowledged := p.exportLines(p.Source)
		err := p.reverse().run(t.Context(), replication.CutOver)
		require.Equal(t, acknowledged, p.exportLines(p.Source))
		require.ErrorIs(t, err, replication.ErrRefused)
		require.ErrorContains(t, err, "can lack its writes")

		require.NoError(t, p.run(t.Context(), replication.CutOver))
		require.Equal(t, acknowledged, p.exportLines(p.Destination))
	})
}

func TestDelayedFollowerDoesNotDemoteAPromotedBucket(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.catchUp()
		delayed := p
		delayed.Destination, delayed.Overwrite = p.destination.NewClient(ClientHosts[0]), true
		for _, machine := range p.destination.Machines {
			link := faultnet.Link{From: ClientHosts[0], To: machine.Name}
			p.destination.Network.SetConditions(link, faultnet.Conditions{Blocked: true})
		}
		stop := delayed.follow()
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, p.run(t.Context(), replication.CutOver))
		p.reverse().putLocation("k", "after the cutover")
		acknowledged := p.exportLines(p.Destination)

		p.destination.Network.Heal()
		time.Sleep(5 * time.Second)
		require.Equal(t, acknowledged, p.exportLines(p.Destination))
		require.ErrorIs(t, stop(), replication.ErrRefused)
	})
}

func TestFormerSourceFreesNothingThatThePromotedStandbyOwns(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		backward := p.reverse()
		p.putLocation("k", "replicated")
		p.catchUp()
		p.putLocation("k", "lost in the lag")
		backward.callSource(&pb.PutBucketStandbyRequest{IfWriterId: backward.getSourceStandby().WriterId})
		backward.putLocation("k", "after the promotion")
		backward.Overwrite = true
		backward.catchUp()
		require.Equal(t, []string{"replicated"}, backward.collectSourceGarbage())
		require.Empty(t, p.collectSourceGarbage())
	})
}

func TestVersionBelowANullVersionFromBeforeVersioningIsOlderInBothRegions(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("k", "null")
		p.callSource(&pb.PutBucketVersioningRequest{Enabled: true})
		require.NoError(t, p.run(t.Context(), replication.CutOver))
		backward := p.reverse()
		backward.callSource(&pb.PutVersionRequest{Version: &pb.ObjectVersion{Key: "k", VersionId: "late", WriteId: 7}})
		require.NoError(t, backward.run(t.Context(), replication.CutOver))
		p.requireEqualBuckets()
		require.Equal(t, "null", p.callSource(&pb.GetObjectRequest{Key: "k"}).GetGetObject().Object.VersionId)
	})
}

func TestFeedCopiesAVersionBelowANullVersionFromBeforeVersioning(t *testing.T) {
	runWithTwoRegions(t, func(_ *testing.T, p regionPair) {
		p.putLocation("unversioned in both", "A")
		p.catchUp()
		p.putLocation("copied after versioning", "B")
		p.callSource(&pb.PutBucketVersioningRequest{Enabled: true})
		p.catchUp()
		for _, key := range []string{"unversioned in both", "copied after versioning"} {
			p.callSource(&pb.PutVersionRequest{Version: &pb.ObjectVersion{Key: key, VersionId: "late", WriteId: 7}})
		}
		p.catchUp()
	})
}

func TestReturnedOwnerDoesNotResolveWhatTheOtherRegionHasReleased(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		newLabel := func(location string) *pb.ResolveLocationRequest {
			described := p.callSource(&pb.GetBucketRequest{}).GetGetBucket()
			return &pb.ResolveLocationRequest{
				Account: bulkName, Bucket: bulkName, BucketId: described.Bucket.BucketId,
				Key: "k", Location: []byte(location), WriteDeadline: described.SpanTime + int64(time.Second),
			}
		}
		backward, earlier := p.reverse(), newLabel("replaced")
		p.putLocation("k", "replaced")
		require.NoError(t, p.run(t.Context(), replication.CutOver))
		backward.putLocation("k", "next")
		require.NoError(t, backward.run(t.Context(), replication.CutOver))
		time.Sleep(ownership.MaxDeadlineDistance)
		later := newLabel("orphan")
		require.Empty(t, p.collectSourceGarbage())
		time.Sleep(10 * time.Second)

		resolved, err := p.Source.ResolveLocation(t.Context(), earlier)
		require.ErrorIs(t, err, pb.Error_INVALID_BUCKET_STATE, "the state is %v", resolved.GetState())
		require.Equal(t, []string{"replaced"}, backward.collectSourceGarbage())
		require.Equal(t, pb.ResolveLocationResponse_UNREFERENCED, p.callSource(later).GetResolveLocation().State)
	})
}

func TestImportCannotMakeAStandbyDifferFromItsSource(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.catchUp()
		imported := client.ImportSource{
			Account: bulkName, Bucket: bulkName, ID: "input",
			Options:  &pb.ImportOptions{ConfirmedVersionCount: new(int64(1))},
			Versions: func(yield func(*pb.ObjectVersion, error) bool) { yield(&pb.ObjectVersion{Key: "k"}, nil) },
		}
		var refusal *pb.Error
		require.NoError(t, p.Destination.ImportBuckets(t.Context(), slices.Values([]client.ImportSource{imported}),
			func(result *pb.ImportResult) error {
				refusal = result.Error
				return nil
			}))
		p.catchUp()
		require.Equal(t, pb.Error_INVALID_BUCKET_STATE, refusal.GetReason())
	})
}

func TestFollowerReplacesTheVersionedStandbyOfAnUnversionedSource(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.callSource(&pb.PutBucketVersioningRequest{Enabled: true})
		versionID := p.putLocation("k", "versioned")
		p.catchUp()
		stop := p.follow()
		time.Sleep(time.Second)
		p.callSource(&pb.DeleteObjectRequest{Key: "k", VersionId: versionID})
		p.callSource(&pb.DeleteBucketRequest{})
		p.callSource(&pb.CreateBucketRequest{})
		for _, step := range []pb.RequestBody{
			&pb.PutObjectRequest{Key: "k", Location: []byte("A")},
			&pb.PutObjectRequest{Key: "l", Location: []byte("B")},
			&pb.PutObjectRequest{Key: "k", Location: []byte("C")}, &pb.DeleteObjectRequest{Key: "l"},
		} {
			p.callSource(step)
			time.Sleep(3 * time.Second)
			p.requireEqualBuckets()
		}
		require.ErrorIs(t, stop(), context.Canceled)
		require.Empty(t, p.reverse().collectSourceGarbage())

		require.NoError(t, p.run(t.Context(), replication.CutOver))
		p.requireEqualBuckets()
		require.ElementsMatch(t, []string{"versioned", "A", "B"}, p.collectSourceGarbage())
	})
}
