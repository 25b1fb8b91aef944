package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/client/replication"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/verify/standby"
)

// regionPair replicates one bucket.
type regionPair struct {
	replication.Config
	t                   *testing.T
	source, destination *Region
}

func newRegionPair(source, destination *Region, account, bucket string) regionPair {
	return regionPair{t: source.t, source: source, destination: destination, Config: replication.Config{
		Source: source.NewClient(ClientHosts[1]), Destination: destination.NewClient(ClientHosts[1]),
		Account: account, Bucket: bucket, Logger: source.logger,
	}}
}

// runWithTwoRegions creates the bulk bucket in the source.
func runWithTwoRegions(t *testing.T, test func(*testing.T, regionPair)) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, source *Region) {
		newBulkWriter(source)
		test(t, newRegionPair(source, startRegion(t, Config{Seed: 1}), bulkName, bulkName))
	})
}

func (p regionPair) reverse() regionPair {
	p.source, p.destination, p.Source, p.Destination = p.destination, p.source, p.Destination, p.Source
	return p
}

func (p regionPair) run(ctx context.Context, mode replication.Mode) error {
	p.Mode = mode
	_, err := replication.Run(ctx, p.Config)
	return err
}

// follow returns a function that ends the run, unless it has failed, and returns its error.
func (p regionPair) follow() (stop func() error) {
	ctx, cancel := context.WithCancel(p.t.Context())
	result := make(chan error, 1)
	go func() { result <- p.run(ctx, replication.Follow) }()
	stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	p.t.Cleanup(func() { _ = stop() })
	return stop
}

func (p regionPair) exportLines(region *client.Client) []string {
	lines, err := standby.ExportLines(p.t.Context(), region, p.Account, p.Bucket)
	require.NoError(p.t, err)
	return lines
}

func (p regionPair) requireEqualBuckets() {
	p.t.Helper()
	require.Equal(p.t, p.exportLines(p.Source), p.exportLines(p.Destination))
}

func (p regionPair) catchUp() {
	p.t.Helper()
	require.NoError(p.t, p.run(p.t.Context(), replication.CatchUp))
	p.requireEqualBuckets()
}

func (p regionPair) trySource(body pb.RequestBody) (*pb.Response, error) {
	message := body.ProtoReflect()
	for field, name := range map[protoreflect.Name]string{"account": p.Account, "bucket": p.Bucket} {
		message.Set(message.Descriptor().Fields().ByName(field), protoreflect.ValueOfString(name))
	}
	return p.Source.Do(p.t.Context(), body.Envelope())
}

func (p regionPair) callSource(body pb.RequestBody) *pb.Response {
	p.t.Helper()
	response, err := p.trySource(body)
	require.NoError(p.t, err)
	return response
}

func (p regionPair) putLocation(key, location string) (versionID string) {
	return p.callSource(&pb.PutObjectRequest{Key: key, Location: []byte(location)}).GetPutObject().VersionId
}

// collectSourceGarbage first waits for the grace period and the release limit.
func (p regionPair) collectSourceGarbage() []string {
	time.Sleep(5 * time.Second)
	locations, err := standby.CollectGarbage(p.t.Context(), p.Source, p.Bucket)
	require.NoError(p.t, err)
	return locations
}

func TestEachLocationIsFreedByOneRegionAcrossTwoCutovers(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, forward regionPair) {
		backward := forward.reverse()
		forward.putLocation("k", "first")
		forward.catchUp()
		forward.putLocation("k", "second")
		require.ErrorIs(t, putKey(t.Context(), forward.Destination, "k"), pb.Error_INVALID_BUCKET_STATE)
		require.ErrorIs(t, backward.run(t.Context(), replication.CatchUp), replication.ErrRefused)

		for range 2 {
			require.NoError(t, forward.run(t.Context(), replication.CutOver))
		}
		forward.requireEqualBuckets()
		require.ErrorIs(t, putKey(t.Context(), forward.Source, "k"), pb.Error_INVALID_BUCKET_STATE)
		require.ErrorIs(t, forward.run(t.Context(), replication.CatchUp), replication.ErrRefused)

		backward.putLocation("k", "third")
		require.NoError(t, backward.run(t.Context(), replication.CutOver))
		forward.putLocation("k", "fourth")
		forward.catchUp()
		require.ErrorIs(
			t,
			replication.DeleteStandby(t.Context(), forward.Source, bulkName, bulkName),
			replication.ErrRefused,
		)
		require.NoError(t, replication.DeleteStandby(t.Context(), forward.Destination, bulkName, bulkName))
		require.Equal(t, []string{"first", "third"}, forward.collectSourceGarbage())
		require.Equal(t, []string{"second"}, backward.collectSourceGarbage())
	})
}

func TestInterruptedAndOppositeCutoversNeverGiveTwoOwners(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, forward regionPair) {
		isOwner := func(region *client.Client) bool {
			state, err := region.GetBucketStandby(
				t.Context(),
				&pb.GetBucketStandbyRequest{Account: bulkName, Bucket: bulkName},
			)
			require.NoError(t, err)
			return state.Standby == nil
		}
		// Of two standbys, only the demoted one can be the source.
		finishCutover := func() {
			err := forward.run(t.Context(), replication.CutOver)
			if errors.Is(err, replication.ErrRefused) {
				err = forward.reverse().run(t.Context(), replication.CutOver)
			}
			require.NoError(t, err)
		}
		forward.catchUp()
		// The interruptions cover a whole cutover, however many calls that has.
		startTime := time.Now()
		finishCutover()
		cutoverDuration := time.Since(startTime)
		forward = forward.reverse()
		ownerlessCount := 0
		for round := range 40 {
			var cutovers sync.WaitGroup
			for i, pair := range []regionPair{forward, forward.reverse()}[:1+round%2] {
				ctx, cancel := context.WithCancel(t.Context())
				delay := time.Duration(i * forward.source.Random.IntN(60) * int(time.Millisecond))
				time.AfterFunc(time.Duration(forward.source.Random.Int64N(int64(cutoverDuration))), cancel)
				cutovers.Go(func() {
					if concurrent.Sleep(ctx, delay) {
						_ = pair.run(ctx, replication.CutOver)
					}
				})
			}
			cutovers.Wait()
			time.Sleep(100 * time.Millisecond) // An abandoned call can still commit.
			if !isOwner(forward.Source) && !isOwner(forward.Destination) {
				ownerlessCount++
				if round%2 == 0 {
					continue // The next two cutovers start from two standbys.
				}
				finishCutover()
			}
			if isOwner(forward.Destination) {
				forward = forward.reverse()
			}
			require.False(t, isOwner(forward.Destination))
			forward.putLocation(fmt.Sprint("key-", round), "")
		}
		require.Positive(t, ownerlessCount)
		finishCutover()
		forward.requireEqualBuckets()
	})
}

func TestReplicatorRefusesOtherDataAndEndsAfterATakeover(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		other := p.reverse()
		other.callSource(&pb.CreateBucketRequest{})
		other.putLocation("unrelated", "A")
		p.putLocation("k", "B")
		require.ErrorIs(t, p.run(t.Context(), replication.CatchUp), replication.ErrRefused)
		other.putLocation("unrelated", "C")
		overwriting := p
		overwriting.Overwrite = true
		overwriting.catchUp()

		earlier := other.callSource(&pb.GetBucketStandbyRequest{}).GetGetBucketStandby().Standby
		p.catchUp()
		_, err := p.Destination.PutVersion(t.Context(), &pb.PutVersionRequest{
			Account:         bulkName,
			Bucket:          bulkName,
			StandbyWriterId: earlier.WriterId,
			Version:         &pb.ObjectVersion{Key: "k"},
		})
		require.ErrorIs(t, err, pb.Error_INVALID_BUCKET_STATE, "a delayed write of an earlier run")

		stopFirst := p.follow()
		time.Sleep(time.Second)
		stopSecond := p.follow()
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, stopFirst(), "another replicator has taken over")
		require.ErrorIs(t, stopSecond(), context.Canceled)

		// The loss of the source's cell also gives its bucket another ID, and must not empty the only copy.
		expected := p.exportLines(p.Destination)
		p.callSource(&pb.DeleteObjectRequest{Key: "k"})
		p.callSource(&pb.DeleteBucketRequest{})
		p.callSource(&pb.CreateBucketRequest{})
		require.ErrorIs(t, p.run(t.Context(), replication.CatchUp), replication.ErrRefused)
		require.Equal(t, expected, p.exportLines(p.Destination))
	})
}

func TestFollowerResynchronizesAfterLostChangesAndAnImport(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("replaced", "A")
		p.callSource(&pb.PutBucketVersioningRequest{Enabled: true})
		removedID, taggedID := p.putLocation("removed", "B"), p.putLocation("tagged", "C")
		p.catchUp()
		p.callSource(&pb.PutBucketChangeFeedRequest{})
		p.callSource(&pb.DeleteObjectRequest{Key: "removed", VersionId: removedID})
		p.callSource(&pb.PutObjectTaggingRequest{Key: "tagged", Tags: []*pb.Tag{{Key: "k"}}})
		p.callSource(&pb.PutBucketVersioningRequest{})
		p.callSource(&pb.PutBucketConfigurationRequest{Name: "policy", Value: []byte("p")})
		p.putLocation("replaced", "D")
		stop := p.follow()
		time.Sleep(3 * time.Second)
		p.requireEqualBuckets()
		getRevision := func() uint64 {
			return p.reverse().callSource(&pb.GetBucketRequest{}).GetGetBucket().ConfigurationRevision
		}
		idleRevision := getRevision()
		time.Sleep(7 * time.Second)
		require.Equal(t, idleRevision, getRevision())

		p.callSource(&pb.DeleteObjectRequest{Key: "replaced", VersionId: "null"})
		p.callSource(&pb.DeleteObjectRequest{Key: "tagged", VersionId: taggedID})
		p.callSource(&pb.DeleteBucketRequest{})
		time.Sleep(3 * time.Second)
		imported := client.ImportSource{
			Account: bulkName, Bucket: bulkName, ID: "input", Versioning: pb.Bucket_SUSPENDED,
			Options: &pb.ImportOptions{ConfirmedVersionCount: new(int64(2))},
			Versions: func(yield func(*pb.ObjectVersion, error) bool) {
				// The second is a null version of format version 1, whose write ID is out of order.
				_ = yield(&pb.ObjectVersion{Key: "k", VersionId: "foreign", WriteId: 7}, nil) &&
					yield(&pb.ObjectVersion{Key: "k", WriteId: 1e15, LastModifiedMs: 1e12}, nil)
			},
		}
		require.NoError(t, p.Source.ImportBuckets(t.Context(), slices.Values([]client.ImportSource{imported}),
			func(*pb.ImportResult) error { return nil }))
		time.Sleep(3 * time.Second)
		p.requireEqualBuckets()
		require.ErrorIs(t, stop(), context.Canceled)

		p.callSource(&pb.PutBucketChangeFeedRequest{})
		p.callSource(&pb.DeleteObjectRequest{Key: "k", VersionId: "foreign"})
		p.catchUp()
	})
}

func TestStandbyFollowsARestoreAndARecoveryOfTheSource(t *testing.T) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, region *Region) {
		source := startRestoreProbe(region, time.Hour)
		p := newRegionPair(region, startRegion(t, Config{Seed: 1}), bulkName, bulkName)
		earlierTime := source.putETag("earlier")
		source.putETag("later")
		p.catchUp()
		source.waitForBackup()
		require.NoError(t, source.restoreBucket(earlierTime))
		p.catchUp()

		source.recoverFromFollower(func() {
			source.putETag("lost in the source")
			p.catchUp()
		})
		p.requireRefusal(replication.CatchUp, "can have the only copy")
		p.Overwrite = true
		p.catchUp()
	})
}

func TestRecoveryOfOnePartitionOfTheStandbyIsRepaired(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, destination *Region) {
		split, source := newSplitBucket(destination), startRegion(t, Config{Seed: 1})
		split.runOperation(pb.Operation_SPLIT_BUCKET, "m")
		split.updateAutomation(&pb.Automation{Paused: new(true)})
		newBulkWriter(source)
		p := newRegionPair(source, destination, bulkName, bulkName)
		p.catchUp()

		upperCell := p.Destination.LocateKey(bulkName, bulkName, "z")
		voters := destination.WaitForVoters(upperCell)
		voters[2].Shutdown()
		p.putLocation("z", "lost in the standby")
		p.catchUp() // The first partition keeps this checkpoint.
		for _, destroyed := range voters[:2] {
			destroyed.WipeDisk()
		}
		voters[2].Start()
		restoreProbe{
			backupRun:             &backupRun{injector: split.injector},
			acceptsFreedLocations: true,
		}.recoverCell(
			upperCell,
		)
		p.catchUp()
	})
}

func TestStandbyFollowsLocksAndReportsOneThatItCannotRemove(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.callSource(&pb.PutBucketVersioningRequest{Enabled: true})
		p.callSource(&pb.PutObjectLockConfigurationRequest{Enabled: true})
		putLocked := func(key string, mode pb.ObjectRetention_Mode, duration time.Duration) string {
			return p.callSource(&pb.PutObjectRequest{
				Key: key, Location: []byte(key), LegalHold: true,
				Retention: &pb.ObjectRetention{Mode: mode, RetainUntilMs: time.Now().Add(duration).UnixMilli()},
			}).GetPutObject().VersionId
		}
		bypassedID := putLocked("bypassed", pb.ObjectRetention_GOVERNANCE, time.Hour)
		expiredID := putLocked("expired", pb.ObjectRetention_COMPLIANCE, time.Second)
		putLocked("released", pb.ObjectRetention_COMPLIANCE, time.Hour)
		putLocked("relocated", pb.ObjectRetention_GOVERNANCE, time.Second)
		p.catchUp()
		time.Sleep(3 * time.Second)
		for _, key := range []string{"bypassed", "expired", "released", "relocated"} {
			p.callSource(&pb.PutObjectLegalHoldRequest{Key: key})
		}
		p.callSource(&pb.DeleteObjectRequest{Key: "bypassed", VersionId: bypassedID, BypassGovernance: true})
		p.callSource(&pb.DeleteObjectRequest{Key: "expired", VersionId: expiredID})
		p.callSource(&pb.UpdateObjectLocationRequest{
			Key: "relocated", ExpectedLocation: []byte("relocated"), Location: []byte("new"),
		})
		p.callSource(&pb.PutObjectLegalHoldRequest{Key: "relocated", Enabled: true})
		p.catchUp()

		// By the standby's clocks, this retention lasts 30 s longer.
		earlyID := putLocked("early", pb.ObjectRetention_COMPLIANCE, 20*time.Second)
		p.callSource(&pb.PutObjectLegalHoldRequest{Key: "early"})
		p.catchUp()
		p.source.stepAllClocks(30 * time.Second)
		time.Sleep(time.Second)
		p.callSource(&pb.DeleteObjectRequest{Key: "early", VersionId: earlyID})
		require.ErrorContains(
			t,
			p.run(t.Context(), replication.CutOver),
			`1 keys differ from the source, such as "early"`,
		)
		p.putLocation("still writable", "")
		time.Sleep(10 * time.Second)
		p.catchUp()
	})
}

func TestCopyFollowsTheChangesOfTheKeysThatItHasPassed(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		const keyCount = 10
		for i := range keyCount {
			p.putLocation(fmt.Sprint("key-", i), "")
		}
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		slow := p
		slow.ReportProgress = func(progress replication.Progress) {
			time.Sleep(2 * time.Second) // Each chunk then has one key.
			if progress.ComparedCount == 2 {
				p.putLocation("key-0", "behind the copy")
				p.putLocation("key-9", "ahead of the copy")
			}
			if progress.ComparedCount == 4 {
				interrupt()
			}
		}
		require.Error(t, slow.run(ctx, replication.CatchUp))
		state := p.reverse().callSource(&pb.GetBucketStandbyRequest{}).GetGetBucketStandby()
		require.True(t, replication.IsCopyIncomplete(state.Standby))
		resumed, err := replication.Run(t.Context(), p.Config)
		require.NoError(t, err)
		require.EqualValues(t, keyCount-3, resumed.ComparedCount)
		p.requireEqualBuckets()
	})
}
