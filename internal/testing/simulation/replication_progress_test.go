package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/client/replication"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

func TestCutoverThatCannotFinishReturnsTheSource(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.callSource(&pb.PutBucketVersioningRequest{Enabled: true})
		p.callSource(&pb.PutObjectLockConfigurationRequest{Enabled: true})
		id := p.callSource(&pb.PutObjectRequest{Key: "k", Retention: &pb.ObjectRetention{
			Mode: pb.ObjectRetention_COMPLIANCE, RetainUntilMs: time.Now().Add(time.Hour).UnixMilli(),
		}}).GetPutObject().VersionId
		p.catchUp()
		p.source.stepAllClocks(2 * time.Hour) // Only the standby still protects the version.
		time.Sleep(time.Second)
		// The deletion comes just before the demotion, whose number among the calls a first cutover shows.
		rehearsal, callCount := p, 0
		rehearsal.Bucket = "rehearsal"
		rehearsal.callSource(&pb.CreateBucketRequest{})
		rehearsal.catchUp()
		require.NoError(t, rehearsal.startPaused(replication.CutOver, func() bool {
			callCount++
			return rehearsal.isSourceStandby()
		}).finish())
		cutover := p.startPaused(replication.CutOver, pauseAfterCalls(callCount-1))
		p.callSource(&pb.DeleteObjectRequest{Key: "k", VersionId: id})
		require.ErrorContains(t, cutover.finish(), "the cutover is canceled")
		p.putLocation("still writable", "")
		require.True(t, p.reverse().isSourceStandby())
	})
}

func TestCutoverFinishesUnderARateLimit(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("k", "A")
		p.catchUp()
		for _, region := range []*Region{p.source, p.destination} {
			_, err := pb.NewAdminServiceClient(region.ConnectToControl()).SetRateLimit(t.Context(),
				&pb.RateLimit{Account: bulkName, Bucket: bulkName, CallsPerSecond: 5})
			require.NoError(t, err)
		}
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, p.run(ctx, replication.CutOver))
	})
}

func TestLargestVersionIsReplicated(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.catchUp()
		version := &pb.ObjectVersion{Key: "video"}
		for number := range int32(10_000) {
			version.Parts = append(version.Parts, &pb.Part{
				PartNumber: number + 1, Size: 5 << 30, Location: fmt.Appendf(nil, "%01024d", number),
				Etag: strings.Repeat("e", 128), Checksum: strings.Repeat("c", 256),
			})
			version.Size += 5 << 30
		}
		p.callSource(&pb.PutVersionRequest{Version: version})
		p.catchUp()
	})
}

func TestVersionFromAWrongClockIsReplicated(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.source.stepAllClocks(time.Until(time.Unix(86400, 0)))
		time.Sleep(15 * time.Second) // A leader corrects its clock by its peers' until they have gossiped again.
		p.putLocation("k", "A")
		require.Less(t, p.callSource(&pb.GetObjectRequest{Key: "k"}).GetGetObject().Object.LastModifiedMs, int64(1e9))
		p.catchUp()
	})
}

func TestFollowerWaitsForTheAcknowledgementOfASharedLocation(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("deleted", "shared")
		p.putLocation("kept", "shared")
		p.callSource(&pb.DeleteObjectRequest{Key: "deleted"})
		require.NoError(t, p.run(t.Context(), replication.CutOver))
		backward := p.reverse()
		backward.catchUp()
		time.Sleep(5 * time.Second)
		page, err := p.Source.FetchGarbage(t.Context(), &pb.FetchGarbageRequest{})
		require.NoError(t, err)
		require.Len(t, page.Records, 1)
		stop := backward.follow()
		backward.putLocation("third", "shared")
		time.Sleep(5 * time.Second)
		p.collectSourceGarbage()
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, stop(), context.Canceled)
		p.requireEqualBuckets()
	})
}

func TestOppositeCopiesShareTheExportsOfAnAccount(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		var pairs []regionPair
		// Each bucket exceeds the window of a stream, so its export keeps a slot until it is read.
		metadata := map[string]string{"padding": strings.Repeat("m", 2000)}
		for i := range 6 {
			p = p.reverse()
			p.Bucket = fmt.Sprint("bucket-", i)
			pairs = append(pairs, p)
			require.NoError(t, p.Source.ImportBuckets(t.Context(), slices.Values([]client.ImportSource{{
				Account: p.Account, Bucket: p.Bucket, ID: "input",
				Options: &pb.ImportOptions{ConfirmedVersionCount: new(int64(3000))},
				Versions: func(yield func(*pb.ObjectVersion, error) bool) {
					for i := range 3000 {
						if !yield(&pb.ObjectVersion{Key: fmt.Sprintf("%04d", i), UserMetadata: metadata}, nil) {
							return
						}
					}
				},
			}}), func(result *pb.ImportResult) error {
				assert.Nil(t, result.Error)
				return nil
			}))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var copies sync.WaitGroup
		startTime := time.Now().Add(time.Second)
		for _, pair := range pairs {
			pair.ReportProgress = func(replication.Progress) { concurrent.Sleep(ctx, time.Until(startTime)) }
			copies.Go(func() { assert.NoError(t, pair.run(ctx, replication.CatchUp)) })
		}
		copies.Wait()
	})
}

func TestFeedKeepsANullVersionOfFormatVersion1TheOldest(t *testing.T) {
	runWithTwoRegions(t, func(_ *testing.T, p regionPair) {
		p.callSource(&pb.PutBucketVersioningRequest{Enabled: true})
		putVersion := func(key, id string, writeID int64) {
			p.callSource(&pb.PutVersionRequest{
				Version:  &pb.ObjectVersion{Key: key, VersionId: id, WriteId: writeID, LastModifiedMs: 9e11},
				IsOldest: id == "null", AllowMissingLocations: true,
			})
		}
		putVersion("copied before", "newer", 7)
		putVersion("between", "newer", 7)
		putVersion("between", "newest", 1e15)
		p.catchUp()
		putVersion("in one batch", "newer", 7)
		for _, key := range []string{"copied before", "between", "in one batch"} {
			putVersion(key, "null", 9e14)
		}
		p.catchUp()
	})
}
