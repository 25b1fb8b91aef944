package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/verify/dataplane"
)

// dataPlaneRegion is a region whose locations are those of store.
type dataPlaneRegion struct {
	restoreProbe
	client *client.Client
	store  dataplane.Store
}

func runWithDataPlane(t *testing.T, test func(*testing.T, *dataPlaneRegion)) {
	runWithShortGracePeriod(t, func(p restoreProbe) {
		test(p.t, &dataPlaneRegion{restoreProbe: p, client: p.writer.client})
	})
}

func (r *dataPlaneRegion) newOwner(key string) dataplane.Owner {
	return dataplane.Owner{Account: bulkName, Bucket: bulkName, Key: key}
}

func (r *dataPlaneRegion) offerLocation(writer dataplane.Owner, location []byte) {
	_, err := r.client.PutObject(r.t.Context(), &cellindexv1.PutObjectRequest{
		Account: writer.Account, Bucket: writer.Bucket, Key: writer.Key, Size: 1, Etag: "etag", Location: location,
	})
	require.NoError(r.t, err)
}

func (r *dataPlaneRegion) writeObject(writer dataplane.Owner) (location []byte) {
	location = r.store.Write(dataplane.Label{Owner: writer})
	r.offerLocation(writer, location)
	return location
}

func (r *dataPlaneRegion) readObject(reader dataplane.Owner) error {
	response, err := r.client.GetObject(r.t.Context(),
		&cellindexv1.GetObjectRequest{Account: reader.Account, Bucket: reader.Bucket, Key: reader.Key})
	require.NoError(r.t, err)
	return r.store.Read(response.Object.Location, reader)
}

func (r *dataPlaneRegion) deleteObject(deleted dataplane.Owner) {
	_, err := r.client.DeleteObject(r.t.Context(),
		&cellindexv1.DeleteObjectRequest{Account: deleted.Account, Bucket: deleted.Bucket, Key: deleted.Key})
	require.NoError(r.t, err)
}

// collectRecord waits for one garbage record, acknowledges it, and returns the result of freeing it.
func (r *dataPlaneRegion) collectRecord() error {
	span := routing.SingleKeySpan(routing.MustParseMap(r.client.Map()).Hasher().Key(bulkName, bulkName))
	for range 30 {
		time.Sleep(10 * time.Second)
		page, err := r.client.FetchGarbage(r.t.Context(), &cellindexv1.FetchGarbageRequest{Span: span.Proto()})
		require.NoError(r.t, err)
		if len(page.Records) == 0 {
			continue
		}
		require.Len(r.t, page.Records, 1)
		freeErr := r.store.FreeRecord(page.Records[0])
		_, err = r.client.AcknowledgeGarbage(r.t.Context(),
			&cellindexv1.AcknowledgeGarbageRequest{RecordIds: [][]byte{page.Records[0].RecordId}})
		require.NoError(r.t, err)
		return freeErr
	}
	require.FailNow(r.t, "no garbage record was delivered")
	return nil
}

func TestLocationOfTwoKeysIsFreedOnlyByItsOwner(t *testing.T) {
	runWithDataPlane(t, func(t *testing.T, r *dataPlaneRegion) {
		owner, other := r.newOwner("owner"), r.newOwner("other")
		r.offerLocation(other, r.writeObject(owner))
		readErr := r.readObject(other)
		r.deleteObject(other)
		freeErr := r.collectRecord()
		require.NoError(t, r.readObject(owner))
		require.ErrorIs(t, readErr, dataplane.ErrOtherOwner)
		require.ErrorIs(t, freeErr, dataplane.ErrOtherOwner)

		r.deleteObject(owner)
		require.NoError(t, r.collectRecord())
	})
}

func TestLocationThatIsOfferedAfterItsAcknowledgementFreesNoLaterBytes(t *testing.T) {
	runWithDataPlane(t, func(t *testing.T, r *dataPlaneRegion) {
		owner := r.newOwner("deleted")
		stale := r.writeObject(owner)
		r.deleteObject(owner)
		require.NoError(t, r.collectRecord())

		r.offerLocation(owner, stale)
		require.ErrorIs(t, r.readObject(owner), dataplane.ErrFreed)
		r.writeObject(owner) // It has the address of stale.
		freeErr := r.collectRecord()
		require.NoError(t, r.readObject(owner))
		require.ErrorIs(t, freeErr, dataplane.ErrFreed)
	})
}

func TestRecordThatARecoveryDeliversAgainFreesNoLaterBytes(t *testing.T) {
	runWithDataPlane(t, func(t *testing.T, r *dataPlaneRegion) {
		deleted, later := r.newOwner("deleted"), r.newOwner("deleted")
		later.Bucket = "later"
		r.writeObject(deleted)
		r.deleteObject(deleted)
		time.Sleep(5 * time.Second)
		_, others := r.stopFollower()
		require.NoError(t, r.collectRecord())
		r.destroyAndRestart(others)
		_, recovery := r.planRecovery("")
		recovery.AcceptFreedLocations = true
		_, err := r.requestRecovery(recovery)
		require.NoError(t, err)

		_, err = r.client.CreateBucket(t.Context(),
			&cellindexv1.CreateBucketRequest{Account: later.Account, Bucket: later.Bucket})
		require.NoError(t, err)
		r.writeObject(later) // It has the address of deleted.
		freeErr := r.collectRecord()
		require.NoError(t, r.readObject(later))
		require.ErrorIs(t, freeErr, dataplane.ErrFreed)
	})
}

func TestOnlyCopyOfALostRelocationIsNeverUnreferenced(t *testing.T) {
	runWithDataPlane(t, func(t *testing.T, r *dataPlaneRegion) {
		moved, lost := r.newOwner("moved"), r.newOwner("lost")
		relocation := &cellindexv1.UpdateObjectLocationRequest{
			Account: bulkName, Bucket: bulkName, Key: moved.Key, ExpectedLocation: r.writeObject(moved),
			Location: r.store.Write(dataplane.Label{Owner: moved}),
		}
		time.Sleep(5 * time.Second)
		_, others := r.stopFollower()
		label, err := r.client.GetBucket(t.Context(),
			&cellindexv1.GetBucketRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		_, err = r.client.UpdateObjectLocation(t.Context(), relocation)
		require.NoError(t, err)
		lostLocation := r.writeObject(lost)
		require.NoError(t, r.collectRecord())
		r.destroyAndRestart(others)
		_, recovery := r.planRecovery("")
		recovery.AcceptFreedLocations = true
		_, err = r.requestRecovery(recovery)
		require.NoError(t, err)

		resolve := func(key string, location []byte) cellindexv1.ResolveLocationResponse_State {
			response, _ := r.client.ResolveLocation(t.Context(), &cellindexv1.ResolveLocationRequest{
				Account: bulkName, Bucket: bulkName, BucketId: label.Bucket.BucketId, Key: key, Location: location,
				WriteDeadline: label.SpanTime + int64(time.Minute), HistoryId: label.HistoryId,
			})
			return response.GetState()
		}
		r.WaitUntil("the lost key's location is unreferenced", func(*cellindexv1.RegionStatus) bool {
			time.Sleep(5 * time.Second)
			return resolve(lost.Key, lostLocation) == cellindexv1.ResolveLocationResponse_UNREFERENCED
		})
		require.ErrorIs(t, r.readObject(moved), dataplane.ErrFreed)
		require.Equal(t, cellindexv1.ResolveLocationResponse_PENDING, resolve(moved.Key, relocation.Location))

		_, err = r.client.UpdateObjectLocation(t.Context(), relocation)
		require.NoError(t, err)
		require.NoError(t, r.readObject(moved))
	})
}
