package interfaces

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestLocationLifecycleThroughEachInterface(t *testing.T) {
	t.Parallel()
	layout := devcluster.Layout{CellCount: 1, GarbageGracePeriod: time.Nanosecond}
	started := devtest.Start(t, devcluster.Config{Layout: layout})
	for bucket, call := range map[string]caller{
		"client": newClientCaller(started.NewClient()),
		"grpc":   newGRPCCaller(t, started.Nodes[0].Address),
		"json":   newJSONCaller(t, started.Router.HTTPURL),
	} {
		t.Run(bucket, func(t *testing.T) { checkLocationLifecycle(t, call, bucket) })
	}
}

func (call caller) requireOutcome(t *testing.T, expected cellindexv1.Error_Reason, body request) response {
	t.Helper()
	actual, err := call(t.Context(), body)()
	require.Equal(t, expected, cellindexv1.AsError(err).GetReason(), "%v: %v", body, err)
	return actual
}

func (call caller) executeRequest(t *testing.T, body request) response {
	t.Helper()
	return call.requireOutcome(t, cellindexv1.Error_REASON_UNSPECIFIED, body)
}

// waitForReleaseLimit returns once the cell of bucket releases the garbage of every earlier write.
func (call caller) waitForReleaseLimit(t *testing.T, bucket string) {
	described := call.executeRequest(t, &cellindexv1.GetBucketRequest{Account: account, Bucket: bucket}).GetGetBucket()
	resolution := &cellindexv1.ResolveLocationRequest{
		Account: account, Bucket: bucket, BucketId: described.Bucket.BucketId,
		Key: "orphan", Location: []byte("orphan"), WriteDeadline: described.SpanTime,
	}
	require.Eventually(t, func() bool {
		resolved, _ := call(t.Context(), resolution)()
		return resolved.GetResolveLocation().GetState() == cellindexv1.ResolveLocationResponse_UNREFERENCED
	}, devtest.Timeout, 50*time.Millisecond)
}

// requireDelivery returns the acknowledgement of the region's garbage, which must be expected.
func (call caller) requireDelivery(t *testing.T, bucket string, expected ...string) request {
	call.waitForReleaseLimit(t, bucket)
	var actual []string
	acknowledgement := &cellindexv1.AcknowledgeGarbageRequest{}
	for _, record := range call.executeRequest(t, &cellindexv1.FetchGarbageRequest{}).GetFetchGarbage().Records {
		actual = append(actual, string(record.Location))
		acknowledgement.RecordIds = append(acknowledgement.RecordIds, record.RecordId)
	}
	require.Equal(t, expected, actual)
	return acknowledgement
}

func checkLocationLifecycle(t *testing.T, call caller, bucket string) {
	newWrite := func() request {
		return &cellindexv1.PutObjectRequest{Account: account, Bucket: bucket, Key: "k", Location: []byte("A")}
	}
	newDeletion := func(written response) request {
		writeID := &written.GetPutObject().WriteId
		return &cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: "k", IfMatchWriteId: writeID}
	}
	call.executeRequest(t, &cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket})
	first, second := call.executeRequest(t, newWrite()), call.executeRequest(t, newWrite())
	call.requireOutcome(t, cellindexv1.Error_PRECONDITION_FAILED, newDeletion(first))
	call.executeRequest(t, newDeletion(second))
	restored := call.executeRequest(t, newWrite())
	call.requireDelivery(t, bucket)

	call.executeRequest(t, &cellindexv1.UpdateObjectLocationRequest{
		Account: account, Bucket: bucket, Key: "k", ExpectedLocation: []byte("A"), Location: []byte("B"),
	})
	call.requireDelivery(t, bucket, "A")
	call.requireOutcome(t, cellindexv1.Error_LOCATION_COLLECTED, newWrite())
	call.executeRequest(t, newDeletion(restored))
	call.executeRequest(t, call.requireDelivery(t, bucket, "A", "B"))
	usage := call.executeRequest(t, &cellindexv1.GetBucketUsageRequest{Account: account, Bucket: bucket})
	require.Zero(t, usage.GetGetBucketUsage().GarbageRecordCount)
}
