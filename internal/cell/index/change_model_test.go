package index

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/verify/replay"
)

// TestReplayOfTheFeedEqualsTheExport lets readers lag across splits, merges, moves and trims.
func TestReplayOfTheFeedEqualsTheExport(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		region := newFeedFixture(t)
		region.identifierStep = 1000
		c := &feedComparison{splitComparison: &splitComparison{
			comparison: &comparison{fixture: region.fixture, model: newModel()},
			region:     region, delivered: map[string]*pb.GarbageRecord{},
		}}
		c.keys, c.usesLocks = rapid.SliceOfN(generateText(1, 4), 2, 6).Draw(t, "keys"), rapid.Bool().Draw(t, "locks")
		for _, reader := range []*feedReader{region.newBucketReader(), region.newSpanReader()} {
			reader.catchUp()
			c.replays = append(c.replays, &replayingReader{feedReader: reader, replica: &replay.Replica{}})
		}
		actions := map[string]func(*rapid.T){
			"mutate":       c.mutateAndChangePartitions,
			"mutate again": c.mutateAndChangePartitions,
			"read a page":  c.readPage,
			"compare":      c.compareReplays,
			"deliver":      c.deliverPage,
			"skip time":    c.skipTime,
			"":             func(*rapid.T) { region.requireExactRecords() },
		}
		if rapid.Bool().Draw(t, "trims") {
			actions["trim"] = c.trimPartition
		}
		t.Repeat(actions)
		c.compareReplays(t)
	})
}

type feedComparison struct {
	*splitComparison
	replays []*replayingReader
	// plannedTrims can be applied after any number of writes, and more than once.
	plannedTrims []*ChangeTrim
}

type replayingReader struct {
	*feedReader
	replica *replay.Replica
}

// applyChanges accepts CHANGES_LOST only after a trim, and then starts again from an export.
func (c *feedComparison) applyChanges(t *rapid.T, r *replayingReader, read []*pb.Change, err error) {
	for _, change := range read {
		require.NoError(t, r.replica.Apply(change))
	}
	if !errors.Is(err, pb.Error_CHANGES_LOST) || len(c.plannedTrims) == 0 {
		require.NoError(t, err)
		return
	}
	versions, cursor := c.region.exportWithCursor()
	r.replica, r.request.Cursor = replay.NewReplica(versions, true), cursor
	if r.request.Span != nil {
		r.request.Span = routing.SingleKeySpan(testBucketKey).Proto()
	}
}

func (c *feedComparison) readPage(t *rapid.T) {
	r := c.replays[rapid.IntRange(0, len(c.replays)-1).Draw(t, "reader")]
	r.request.MaxChanges = rapid.Int32Range(0, 4).Draw(t, "page size")
	page, err := r.readSpan(c.region.spans[rapid.IntRange(0, len(c.region.spans)-1).Draw(t, "span")])
	c.applyChanges(t, r, page.GetChanges(), err)
}

func (c *feedComparison) compareReplays(t *rapid.T) {
	for _, r := range c.replays {
		read, err := r.tryCatchUp()
		c.applyChanges(t, r, read, err)
		versions, _ := c.region.exportWithCursor()
		require.NoError(t, r.replica.Compare(versions))
	}
}

// skipTime makes the times of the partitions diverge, or coincide with earlier ones of another.
func (c *feedComparison) skipTime(t *rapid.T) {
	owned := c.region.spans[rapid.IntRange(0, len(c.region.spans)-1).Draw(t, "span")]
	owned.skippedTime += rapid.SampledFrom([]time.Duration{time.Microsecond, time.Hour}).Draw(t, "jump")
}

func (c *feedComparison) trimPartition(t *rapid.T) {
	key := rapid.SampledFrom(c.region.listStartKeys()).Draw(t, "partition")
	if trim := c.region.planTrim(key, time.Hour, rapid.Int64Range(0, 1000).Draw(t, "size")); trim != nil {
		c.plannedTrims = append(c.plannedTrims, trim)
	}
	if count := len(c.plannedTrims); count > 0 {
		trim := c.plannedTrims[count-1-rapid.IntRange(0, min(count-1, 2)).Draw(t, "age of the trim")]
		if c.region.findSpan(trim.partition.Start()).ClipToBucket(testBucketKey) == trim.partition {
			c.region.applyTrim(trim)
		}
	}
}
