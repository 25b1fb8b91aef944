package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/client/replication"
	"github.com/vokara/cellindex/internal/testing/verify/standby"
)

const (
	cutoverStepCount       = 250
	maxCutoverCommandCount = 3
	cutoverRestoreWindow   = 8 * time.Second
	// permanentKey is in every owner but an empty destination that a command has just created.
	permanentKey = "permanent"
)

// bucketContent has the location of each key. Each multipart object has one part.
type bucketContent map[string]string

// observedBucket is the bucket of one region. state is nil if it is absent.
type observedBucket struct {
	state   *pb.GetBucketStandbyResponse
	content bucketContent
}

func (b observedBucket) isOwner() bool {
	return b.state != nil && b.state.Standby == nil && b.content[permanentKey] != ""
}

func (b observedBucket) isEqual(other observedBucket) bool {
	return b.state.EqualVT(other.state) && maps.Equal(b.content, other.content)
}

// cutoverRegion is one of the two regions of a cutoverRun. It is the source of pair.
type cutoverRegion struct {
	restoreProbe
	pair     regionPair
	observed observedBucket
	uploads  []*pb.UploadPartRequest
}

// cutoverCommand is a "bucket replicate" or a "bucket delete-standby".
type cutoverCommand struct {
	*pausedCommand
	name string
	// hasChanged is what the test has seen, and reportsChange what the command says.
	hasChanged, reportsChange bool
}

// acknowledgedState is the content that the owner had until endTime.
type acknowledgedState struct {
	content bucketContent
	endTime time.Time
}

// cutoverRun takes one step at a time, and checks both regions after each.
type cutoverRun struct {
	t        *testing.T
	random   *rand.Rand
	regions  [2]*cutoverRegion
	commands []*cutoverCommand
	// expected is nil from a confirmed loss to the next owner.
	expected bucketContent
	// restorable has the states of the present owner.
	restorable     []acknowledgedState
	freed          map[string]bool
	lastOwner      *cutoverRegion
	locationCount  int
	handoverCount  int
	isRecoveryOpen bool
}

// TestRandomCutovers interleaves the calls of replication commands with each other, and with writes, uploads,
// collectors, splits, merges, restores and recoveries in both regions.
func TestRandomCutovers(t *testing.T) {
	// A seed takes as long as three of the other tests.
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/3, 1); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := separateCells
			config.Seed = seed
			Run(t, config, runRandomCutovers)
		})
	}
}

func runRandomCutovers(t *testing.T, first *Region) {
	config := first.config
	config.Seed += 1 << 32
	pair := newRegionPair(first, startRegion(t, config), bulkName, bulkName)
	r := &cutoverRun{t: t, random: first.Random, freed: map[string]bool{}}
	for i, pair := range []regionPair{pair, pair.reverse()} {
		r.regions[i] = &cutoverRegion{restoreProbe: startRestoreProbe(pair.source, cutoverRestoreWindow), pair: pair}
	}
	pair.reverse().callSource(&pb.DeleteBucketRequest{})
	pair.putLocation(permanentKey, permanentKey)
	r.checkRegions()
	for step := range cutoverStepCount {
		if step == cutoverStepCount/2 {
			r.recoverCell()
		}
		r.takeStep()
	}
	r.requireCutoverWorks()
	t.Logf("the bucket has changed its region %d times", r.handoverCount)
}

func (r *cutoverRun) drawRegion() *cutoverRegion { return r.regions[r.random.IntN(2)] }

func (r *cutoverRun) getOther(region *cutoverRegion) *cutoverRegion {
	return r.regions[1-slices.Index(r.regions[:], region)]
}

// findOwner returns nil if neither region accepts writes.
func (r *cutoverRun) findOwner() *cutoverRegion {
	for _, region := range r.regions {
		if region.observed.isOwner() {
			return region
		}
	}
	return nil
}

func (r *cutoverRun) takeStep() {
	switch draw := r.random.IntN(100); {
	case draw < 12:
		r.startCommand()
	case draw < 62:
		r.advanceCommand()
	case draw < 64:
		r.killCommand()
	case draw < 76:
		r.writeKey()
	case draw < 92:
		r.continueUpload()
	case draw < 96:
		r.collectGarbage()
	case r.isRecoveryOpen:
	case draw < 99:
		kind := []pb.Operation_Kind{pb.Operation_SPLIT_BUCKET, pb.Operation_MERGE_BUCKET}[r.random.IntN(3)/2]
		r.t.Log(kind, splitBucket{r.drawRegion().injector}.startOperation(kind, "m"))
	default:
		r.restoreBucket()
	}
	r.checkRegions()
}

func (r *cutoverRun) observeBucket(region *client.Client) (observed observedBucket) {
	require.NoError(r.t, retryCall(r.t.Context(), func() (err error) {
		observed = observedBucket{content: bucketContent{}}
		observed.state, err = region.GetBucketStandby(r.t.Context(),
			&pb.GetBucketStandbyRequest{Account: bulkName, Bucket: bulkName})
		if err == nil {
			err = region.ExportBucket(r.t.Context(), &pb.ExportBucketRequest{Account: bulkName, Bucket: bulkName},
				func(page *pb.ExportBucketResponse) error {
					for _, version := range page.Versions {
						if observed.content[version.Key] = string(version.Location); len(version.Parts) > 0 {
							observed.content[version.Key] = string(version.Parts[0].Location)
						}
					}
					return nil
				})
		}
		if errors.Is(err, pb.Error_NO_SUCH_BUCKET) {
			observed, err = observedBucket{}, nil
		}
		return err
	}))
	return observed
}

// checkRegions reports whether either bucket has changed since its last call.
func (r *cutoverRun) checkRegions() (hasChanged bool) {
	for _, region := range r.regions {
		observed := r.observeBucket(region.pair.Source)
		hasChanged, region.observed = hasChanged || !observed.isEqual(region.observed), observed
	}
	owner := r.findOwner()
	if owner == nil {
		r.restorable = nil
		require.True(r.t, r.expected == nil || r.findCompleteCopy() != nil, "no region has %v", r.expected)
		return hasChanged
	}
	require.False(r.t, r.getOther(owner).observed.isOwner(), "both regions own the bucket")
	if r.expected == nil {
		r.expected = maps.Clone(owner.observed.content)
		clear(r.freed) // The recovery has accepted them.
	}
	require.Equal(r.t, r.expected, owner.observed.content)
	for _, location := range r.expected {
		require.False(r.t, r.freed[location], "the owner references %s, which has been delivered", location)
	}
	if owner != r.lastOwner {
		r.lastOwner, r.restorable = owner, nil
		r.handoverCount++
	}
	if last := len(r.restorable) - 1; last < 0 || !maps.Equal(r.restorable[last].content, r.expected) {
		r.restorable = append(r.restorable, acknowledgedState{content: maps.Clone(r.expected)})
	}
	r.restorable[len(r.restorable)-1].endTime = time.Now()
	return hasChanged
}

func (r *cutoverRun) findCompleteCopy() *cutoverRegion {
	for _, region := range r.regions {
		if maps.Equal(region.observed.content, r.expected) {
			return region
		}
	}
	return nil
}

func (r *cutoverRun) hasCommand(word string) bool {
	return slices.ContainsFunc(r.commands, func(c *cutoverCommand) bool { return strings.Contains(c.name, word) })
}

// startCommand makes the checks that the manual asks of an operator who passes --overwrite or --confirm.
func (r *cutoverRun) startCommand() {
	if len(r.commands) == maxCutoverCommandCount {
		return
	}
	region := r.drawRegion()
	if owner := r.findOwner(); owner != nil && r.random.IntN(2) == 0 {
		region = owner
	}
	config, c := region.pair.Config, &cutoverCommand{}
	modes := []replication.Mode{replication.CatchUp, replication.Follow, replication.CutOver, replication.CutOver}
	config.Mode = modes[r.random.IntN(len(modes))]
	config.Overwrite = region.observed.isOwner() && !r.hasCommand("delete") && r.random.IntN(3) == 0
	c.name = fmt.Sprintf("mode %d, overwrite=%t", config.Mode, config.Overwrite)
	command := func(ctx context.Context) error {
		progress, err := replication.Run(ctx, config)
		c.reportsChange = progress.HasChanged
		return err
	}
	if r.random.IntN(3) == 0 && region.observed.state.GetStandby() != nil && !r.isRecoveryOpen &&
		maps.Equal(r.getOther(region).observed.content, r.expected) &&
		!r.hasCommand("delete") && !r.hasCommand("overwrite=true") {
		c.name, command = "delete", region.pair.deleteSource
	}
	c.name = fmt.Sprintf("%s in region %d", c.name, slices.Index(r.regions[:], region))
	r.t.Log("starting", c.name)
	c.pausedCommand = startPaused(r.t, pauseAfterCalls(1), command)
	r.commands = append(r.commands, c)
	r.checkCommand(c)
}

func (r *cutoverRun) advanceCommand() {
	if len(r.commands) > 0 {
		c, callCount := r.commands[r.random.IntN(len(r.commands))], 1+r.random.IntN(1<<r.random.IntN(6))
		r.t.Log("continuing", c.name, "for", callCount, "calls")
		c.runUntil(pauseAfterCalls(callCount))
		r.checkCommand(c)
	}
}

func (r *cutoverRun) killCommand() {
	if len(r.commands) > 0 {
		c := r.commands[r.random.IntN(len(r.commands))]
		c.cancel()
		_ = c.finish()
		r.checkCommand(c)
	}
}

func (r *cutoverRun) checkCommand(c *cutoverCommand) {
	time.Sleep(50 * time.Millisecond) // The concurrent calls of a batch, and an abandoned one, can still commit.
	if c.hasChanged = r.checkRegions() || c.hasChanged; c.isPaused {
		return
	}
	r.t.Log("ended", c.name, c.err)
	r.commands = slices.DeleteFunc(r.commands, func(other *cutoverCommand) bool { return other == c })
	isRefusal := errors.Is(c.err, replication.ErrRefused) && !errors.Is(c.err, replication.ErrSourceDemoted)
	require.False(r.t, isRefusal && !c.reportsChange && c.hasChanged, "exit code 3 after a change")
}

func (r *cutoverRun) drawKey() string { return []string{"a", "b", "y", "z"}[r.random.IntN(4)] }

func (r *cutoverRun) newLocation() []byte {
	r.locationCount++
	return fmt.Append(nil, "location-", r.locationCount)
}

// callBucket reports whether the call has succeeded. It writes to no empty destination.
func (r *cutoverRun) callBucket(region *cutoverRegion, body pb.RequestBody) (*pb.Response, bool) {
	if region.observed.state.GetStandby() == nil && !region.observed.isOwner() {
		return nil, false
	}
	response, err := region.pair.trySource(body)
	r.t.Logf("region %d: %v: %v", slices.Index(r.regions[:], region), body.Envelope(), err)
	require.True(r.t, err == nil || pb.AsError(err).Outcome != pb.Error_UNKNOWN, "the model needs the outcome")
	return response, err == nil
}

func (r *cutoverRun) writeKey() {
	key, location, isDeletion := r.drawKey(), r.newLocation(), r.random.IntN(4) == 0
	for _, region := range r.regions {
		if isDeletion {
			if _, isApplied := r.callBucket(region, &pb.DeleteObjectRequest{Key: key}); isApplied {
				delete(r.expected, key)
			}
		} else if _, isApplied := r.callBucket(region, &pb.PutObjectRequest{Key: key, Location: location}); isApplied {
			r.expected[key] = string(location)
		}
	}
}

// continueUpload begins an upload whose part often has the location of its key, or ends one of any age.
func (r *cutoverRun) continueUpload() {
	region := r.drawRegion()
	if len(region.uploads) == 0 || (region.observed.isOwner() && r.random.IntN(3) > 0) {
		part := &pb.UploadPartRequest{Key: r.drawKey(), PartNumber: 1, Etag: "e", Location: r.newLocation()}
		if current := r.expected[part.Key]; current != "" && r.random.IntN(3) > 0 {
			part.Location = []byte(current)
		}
		if created, isApplied := r.callBucket(region, &pb.CreateMultipartUploadRequest{Key: part.Key}); isApplied {
			part.UploadId, region.uploads = created.GetCreateMultipartUpload().UploadId, append(region.uploads, part)
			r.callBucket(region, part)
		}
		return
	}
	index := r.random.IntN(len(region.uploads))
	part := region.uploads[index]
	if !region.observed.isOwner() && r.random.IntN(4) > 0 {
		return // The upload waits for a cutback.
	}
	region.uploads = slices.Delete(region.uploads, index, index+1)
	if !region.observed.isOwner() || r.random.IntN(3) == 0 {
		r.callBucket(region, &pb.AbortMultipartUploadRequest{Key: part.Key, UploadId: part.UploadId})
	} else if _, isApplied := r.callBucket(region, &pb.CompleteMultipartUploadRequest{
		Key: part.Key, UploadId: part.UploadId, Parts: []*pb.CompletedPart{{PartNumber: 1, Etag: part.Etag}},
	}); isApplied {
		r.expected[part.Key] = string(part.Location)
	}
}

func (r *cutoverRun) collectGarbage() {
	time.Sleep(time.Duration(r.random.Int64N(int64(cutoverRestoreWindow))))
	for _, region := range r.regions {
		var locations []string
		require.NoError(r.t, retryCall(r.t.Context(), func() error {
			delivered, err := standby.CollectGarbage(r.t.Context(), region.pair.Source, bulkName)
			locations = append(locations, delivered...)
			return err
		}))
		r.t.Log("delivered", locations)
		for _, location := range locations {
			r.freed[location] = true
			for _, state := range r.restorable {
				isRestorable := time.Since(state.endTime) < cutoverRestoreWindow-time.Second
				isReferenced := slices.Contains(slices.Collect(maps.Values(state.content)), location)
				require.False(r.t, isRestorable && isReferenced, "a restore can reference %s", location)
			}
		}
	}
}

func (r *cutoverRun) restoreBucket() {
	owner := r.findOwner()
	if owner == nil {
		return
	}
	state := r.restorable[max(len(r.restorable)-2, 0)]
	owner.waitForOperations()
	owner.waitForBackup()
	err := owner.restoreBucket(state.endTime)
	if r.t.Log("restored", state.content, err); err == nil {
		r.expected = maps.Clone(state.content)
	}
}

// recoverCell loses some steps in the cell of one partition.
func (r *cutoverRun) recoverCell() {
	region := r.drawRegion()
	region.waitForOperations()
	require.NoError(r.t, region.pair.Source.RefreshMap(r.t.Context()))
	region.source = region.pair.Source.LocateKey(bulkName, bulkName, r.drawKey())
	region.setRepairDelay(time.Hour)
	_, others := region.stopFollower()
	r.isRecoveryOpen = true
	for range r.random.IntN(cutoverStepCount / 4) {
		r.takeStep()
	}
	r.isRecoveryOpen = false
	r.t.Log("recovering", region.source, "in region", slices.Index(r.regions[:], region))
	region.destroyAndRestart(others)
	region.recoverAcceptingLocations("")
	region.shortenRepairDelay()
	region.WaitUntilHealthy()
	if !r.getOther(region).observed.isOwner() {
		r.expected = nil
	}
	r.restorable = nil
	r.checkRegions()
	r.requireOwner()
}

// requireOwner applies the manual's remedies, which must leave an owner.
func (r *cutoverRun) requireOwner() {
	for _, region := range r.regions {
		if r.findOwner() == nil && region.observed.state.GetStandby() != nil {
			r.t.Log("repeating the cutover:", region.pair.run(r.t.Context(), replication.CutOver))
			r.checkRegions()
		}
	}
	if r.findOwner() != nil {
		return
	}
	for len(r.commands) > 0 {
		r.killCommand()
	}
	promoted := r.lastOwner
	if r.expected != nil {
		promoted = r.findCompleteCopy()
	} else if promoted.observed.content[permanentKey] == "" {
		promoted = r.getOther(promoted)
	}
	r.t.Log("promoting region", slices.Index(r.regions[:], promoted))
	promoted.pair.promoteSource()
	r.checkRegions()
	// Its former source must free nothing from now on.
	promoted.pair.Overwrite = true
	promoted.pair.catchUp()
	promoted.pair.Overwrite = false
	r.checkRegions()
}

func (r *cutoverRun) requireCutoverWorks() {
	for len(r.commands) > 0 {
		r.killCommand()
	}
	r.requireOwner()
	owner := r.findOwner()
	owner.pair.Overwrite = true
	require.NoError(r.t, owner.pair.run(r.t.Context(), replication.CutOver))
	r.checkRegions()
	require.NoError(r.t, owner.pair.deleteSource(r.t.Context()))
	time.Sleep(2 * cutoverRestoreWindow)
	r.collectGarbage()
	r.checkRegions()
}
