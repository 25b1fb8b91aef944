package requestlimit

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	_ "github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func encodeField(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

func TestEveryRepeatedFieldIsLimited(t *testing.T) {
	budget, fieldCount := &Budget{maxEntryCount: 10, capacity: 1 << 20}, 0
	for message := range protoregistry.GlobalTypes.RangeMessages {
		fields := message.Descriptor().Fields()
		for i := range fields.Len() {
			field := fields.Get(i)
			if field.Cardinality() != protoreflect.Repeated || !strings.HasPrefix(string(field.FullName()), "cell") {
				continue
			}
			fieldCount++
			reservation, entry := budget.NewReservation(), encodeField(field.Number(), nil)
			err := reservation.Decode(bytes.Repeat(entry, 11), message.New().Interface())
			require.ErrorContains(t, err, string(field.Name())+" has too many entries")
			require.NoError(t, reservation.Decode(bytes.Repeat(entry, 10), message.New().Interface()))
			reservation.Release()
		}
	}
	require.Greater(t, fieldCount, 50)
	require.Zero(t, budget.reserved.Load())
}

func TestLargeRequestsLeaveRoomForSmallOnes(t *testing.T) {
	budget := &Budget{capacity: 1 << 20}
	first, second := budget.NewReservation(), budget.NewReservation()
	require.NoError(t, first.Grow(768<<10/byteCost, 0))
	require.ErrorIs(t, second.Grow(0, 1000), cellindexv1.Error_OVERLOADED)
	require.NoError(t, second.Grow(1000, 0))
	first.Release()
	require.NoError(t, second.Grow(0, 1000))
}

func TestRejectedCallKeepsTheFieldsForItsReply(t *testing.T) {
	deletion := &cellindexv1.DeleteObjectsRequest{Objects: make([]*cellindexv1.ObjectIdentifier, MaxIndexEntryCount)}
	encoded, err := (&callpb.Call{Id: 7, Request: deletion.Envelope(), TimeoutMilliseconds: 9}).MarshalVT()
	require.NoError(t, err)
	var actual callpb.Call
	rejection, err := DecodeCall(encoded, &actual)
	require.NoError(t, err)
	require.ErrorContains(t, rejection, "objects has too many entries")
	require.True(t, actual.EqualVT(&callpb.Call{Id: 7, TimeoutMilliseconds: 9}))
}

func TestMapEntryCannotClaimTheBytesAfterIt(t *testing.T) {
	const userMetadataNumber, claimedSize = 14, 100
	entry := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), claimedSize)
	encoded := append(encodeField(userMetadataNumber, entry), encodeField(1, make([]byte, claimedSize))...)
	reservation := NewLimiter().Index.NewReservation()
	require.ErrorContains(t, reservation.Decode(encoded, &cellindexv1.PutObjectRequest{}), "expected a string")
}

func TestSmallHeapAdmitsFewerLargeRequests(t *testing.T) {
	for heapBytes, expectedCount := range map[int64]int{48 << 20: 2, 192 << 20: 6, 64 << 30: 24} {
		limiter, admittedCount := NewLimiter(), 0
		limiter.FitHeap(heapBytes)
		for range 200 {
			if reservation := limiter.Index.NewReservation(); reservation.Grow(MaxIndexRequestSize, 0) == nil {
				admittedCount++
			}
		}
		require.Equal(t, expectedCount, admittedCount, "heapBytes=%d", heapBytes)
	}
}
