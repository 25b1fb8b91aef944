package cell_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// releaseVersion makes a garbage record, and returns a version with its key and location.
func (f *fixture) releaseVersion(location string) *cellindexv1.ObjectVersion {
	rejected := f.newPut(bucketKey, "absent")
	put := rejected.Request.GetPutObject()
	put.IfMatch, put.Location = "other", []byte(location)
	f.requireFailure(rejected, cellindexv1.Error_NO_SUCH_KEY)
	return &cellindexv1.ObjectVersion{Key: put.Key, Location: put.Location}
}

// checkImport runs the checks of an import of version, and commits nothing.
func (f *fixture) checkImport(version *cellindexv1.ObjectVersion) error {
	var checkErr error
	require.NoError(f.t, f.GetReplica(f.WaitForLeader()).RunAsLeader(f.t.Context(),
		func(ctx context.Context, leader *cell.Leader) error {
			batch, err := cell.NewImporter(leader).NewBatch(ctx)
			if err != nil {
				return err
			}
			defer batch.Close()
			checkErr = batch.AddSegment(ctx, bucketKey, &cellindexv1.ImportSegment{
				Account: account, Bucket: f.newPut(bucketKey, "a").Request.Bucket(), ImportId: "input", IsLast: true,
				Versions: []*cellindexv1.ObjectVersion{version},
			})
			return nil
		}))
	return checkErr
}

func TestImportRefusesGarbageFromBeforeARecoveryAtEveryProtocolVersion(t *testing.T) {
	for _, version := range []uint32{peerpb.ProtocolV3, peerpb.ProtocolV4} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			runInCell(t, func(t *testing.T, f *fixture) {
				earlier := f.releaseVersion("earlier")
				require.NoError(t, f.checkImport(earlier))
				effects := f.planRecovery(ownership.Evidence{})
				time.Sleep(time.Minute)
				options := celltest.Options{ID: 1, ProtocolVersion: version, ExtraEffects: effects}
				recovered := startIncarnation(t, options)
				require.ErrorContains(t, recovered.checkImport(earlier), "can have lost its delivery")
				time.Sleep(time.Second)
				require.NoError(t, recovered.checkImport(recovered.releaseVersion("later")))
			})
		})
	}
}

// loseBucketWithFreedLocation returns a recovered state that precedes a bucket, and a version that it has freed.
func loseBucketWithFreedLocation(t *testing.T) (kv.Batch, *cellindexv1.ObjectVersion) {
	f := startIncarnation(t, celltest.Options{ID: 1, Spans: []routing.Span{ownedSpan}})
	effects := f.planRecovery(ownership.Evidence{})
	f.createBucket(bucketKey)
	freed := f.releaseVersion("freed")
	f.requireGarbageAfterGracePeriod(1)
	require.ErrorIs(t, f.checkImport(freed), cellindexv1.Error_LOCATION_COLLECTED)
	return effects, freed
}

func TestImportRefusesAFreedLocationOfALostBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		effects, freed := loseBucketWithFreedLocation(t)
		require.NoError(t, cell.MarkDeliveryLoss(&effects, time.Now()))
		require.ErrorContains(t, startRecovered(t, 1, effects, 0).checkImport(freed), "can have lost its delivery")
	})
}

// The previous release marks no loss in the state from which it recovers a cell.
func TestKnownIssueImportAcceptsAFreedLocationAfterAnUnmarkedRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		effects, freed := loseBucketWithFreedLocation(t)
		knownissue.ExpectFailure(t, "unverifiable-import", startRecovered(t, 1, effects, 0).checkImport(freed) == nil)
	})
}
