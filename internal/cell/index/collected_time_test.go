package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	freedLocationError = "a location may have been freed"
	// resumedIdentifier is the Scope.MinIdentifier of a recovered cell, decades above the wall clock.
	resumedIdentifier = 5e15
)

// advanceClock moves the wall clock, and the identifiers that follow it or span time.
func (f *fixture) advanceClock(step time.Duration) {
	f.scope.WallTime = f.scope.WallTime.Add(step)
	if f.scope.MinIdentifier >= resumedIdentifier {
		f.scope.MinIdentifier += uint64(max(step, 0).Microseconds())
	} else {
		f.scope.MinIdentifier = uint64(f.scope.WallTime.UnixMicro())
	}
}

func (h *history) collectObject() {
	h.applySteps("delete")
	h.acknowledgeGarbage(h.fetchGarbage(0)...)
}

func TestImportAcceptsNewVersionsAfterIdentifiersHaveJumped(t *testing.T) {
	for _, hasWriteID := range []bool{true, false} {
		for age, expectedError := range map[time.Duration]string{-time.Millisecond: "", 0: freedLocationError} {
			h, source := buildHistory(t, "put:A"), buildHistory(t, "")
			h.scope.MinIdentifier = resumedIdentifier
			h.collectObject()
			source.advanceClock(-age)
			source.applySteps("put:NEW")
			exported := source.exportVersions()
			if !hasWriteID {
				exported[0].WriteId = 0
			}
			requireErrorText(t, expectedError, h.importSegment(newLastSegment(0, exported...)))
		}
	}
}

func TestImportAcceptsNewVersionsAfterGarbageOfProtocolV3AndAJump(t *testing.T) {
	h, source := buildHistory(t, ""), buildHistory(t, "")
	h.setProtocolV3(true)
	h.applySteps("put:A delete")
	h.setProtocolV3(false)
	h.scope.MinIdentifier = resumedIdentifier
	h.applySteps("put:B")
	h.collectObject()
	source.advanceClock(time.Second)
	source.applySteps("put:NEW")
	require.NoError(t, h.importSegment(newLastSegment(0, source.exportVersions()...)))
}

func TestImportRefusesAFreedLocationWhateverTheClocksShow(t *testing.T) {
	const never = -1
	for _, upgradeStep := range []int{0, 1, 2, never} {
		for _, jumpStep := range []int{0, 1, 2, never} {
			if jumpStep != never && (upgradeStep == never || jumpStep < upgradeStep) {
				continue
			}
			for _, isRelocated := range []bool{false, true} {
				checkFreedLocationIsRefused(t, upgradeStep, jumpStep, isRelocated)
			}
		}
	}
}

// checkFreedLocationIsRefused releases a location after the clock has gone back, and imports it after its collection.
func checkFreedLocationIsRefused(t *testing.T, upgradeStep, jumpStep int, isRelocated bool) {
	const clockError = 48 * time.Hour
	h := buildHistory(t, "")
	var exported []*pb.ObjectVersion
	for step, run := range []func(){
		func() {
			h.advanceClock(clockError)
			h.applySteps("suspend put:A")
			exported = h.exportVersions()
		},
		func() {
			h.advanceClock(-clockError)
			if isRelocated {
				h.executeRequest(&pb.UpdateObjectLocationRequest{
					Key: "k", ExpectedLocation: []byte("A"), Location: []byte("B"),
				})
			} else {
				h.applySteps("delete:null")
			}
		},
		func() { h.acknowledgeGarbage(h.fetchGarbage(0)...) },
	} {
		h.setProtocolV3(upgradeStep < 0 || step < upgradeStep)
		if step == jumpStep {
			h.scope.MinIdentifier = resumedIdentifier
		}
		run()
		h.evaluator.Flush(h.store)
	}
	// A later chunk has the highest ID and an early time.
	h.requireRejection(pb.Error_NO_SUCH_KEY, &pb.PutObjectRequest{Key: "other", Location: []byte("C"), IfMatch: "x"})
	h.acknowledgeGarbage(h.fetchGarbage(0)...)
	if isRelocated {
		h.applySteps("delete:null")
	}
	require.ErrorContains(t, h.importSegment(newLastSegment(0, exported...)), freedLocationError,
		"upgrade at step %d, jump at step %d", upgradeStep, jumpStep)
}

// An import of a version whose write ID follows from its time does not advance the bucket's IDs.
func TestImportRefusesAFreedLocationOfAnImportedVersionFromAFastClock(t *testing.T) {
	for _, isRelocated := range []bool{false, true} {
		h := buildHistory(t, "")
		timeMs := h.scope.WallTime.Add(2 * time.Minute).UnixMilli()
		newSegment := func() *pb.ImportSegment {
			segment := newLastSegment(0, &pb.ObjectVersion{
				Key: "k", Location: []byte("A"), LastModifiedMs: timeMs, WriteId: timeMs * 1000,
				BucketVersionCount: new(int64(1)),
			})
			segment.Versioning = pb.Bucket_UNVERSIONED
			return segment
		}
		require.NoError(t, h.importSegment(newSegment()))
		// This opens a garbage chunk in the batch that releases the location.
		h.requireRejection(pb.Error_NO_SUCH_KEY, &pb.PutObjectRequest{Key: "x", Location: []byte("C"), IfMatch: "x"})
		if isRelocated {
			h.executeRequest(
				&pb.UpdateObjectLocationRequest{Key: "k", ExpectedLocation: []byte("A"), Location: []byte("B")})
			h.acknowledgeGarbage(h.fetchGarbage(0)...)
			h.applySteps("delete:null")
		} else {
			h.applySteps("delete:null")
			h.acknowledgeGarbage(h.fetchGarbage(0)...)
		}
		segment := newSegment()
		segment.ImportId, segment.RequestId = "second", "second"
		require.ErrorContains(t, h.importSegment(segment), freedLocationError, "isRelocated=%v", isRelocated)
	}
}

func TestBucketRecordOfProtocolV3KeepsItsDeliveredRange(t *testing.T) {
	h := buildHistory(t, "")
	h.fixture = newFixtureAt(t, peerpb.ProtocolV4)
	h.setProtocolV3(true)
	h.advanceClock(time.Hour)
	h.applySteps("put:A")
	h.advanceClock(-time.Hour)
	h.collectObject()
	h.evaluator.Flush(h.store)
	var bucket bucketReader
	require.NoError(t, bucket.loadRecord(h.store, h.getBucketScope().Key.Start()))
	require.Equal(t, legacyRows, bucket.rows)
	require.NotZero(t, bucket.delivered.last)
	require.Zero(t, bucket.collectedTimeMs)
	require.Zero(t, bucket.identifierOffset)
}

// protocolV3Store writes a bucketRecord as protocol version 3 did: without collectedTimeMs and identifierOffset.
type protocolV3Store struct {
	kv.Transaction
	t require.TestingT
}

func (s protocolV3Store) Set(key, value []byte) {
	if key[0] == bucketKeyspace {
		var record bucketRecord
		require.NoError(s.t, record.decode(value))
		record.collectedTimeMs, record.identifierOffset = 0, 0
		value = record.encode(nil)
	}
	s.Transaction.Set(key, value)
}

func (f *fixture) setProtocolV3(isEnabled bool) {
	f.evaluator.Flush(f.store)
	if wrapper, isWrapped := f.store.(protocolV3Store); isWrapped {
		f.store = wrapper.Transaction
	}
	if isEnabled {
		f.store = protocolV3Store{f.store, f.t}
	}
}
