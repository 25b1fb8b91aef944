package index

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

// listEmptyRequests returns a request of each method of the IndexService.
func listEmptyRequests(t *testing.T) (requests []*pb.Request) {
	service := pb.File_api_cellindex_v1_index_proto.Services().ByName("IndexService").Methods()
	fields := (&pb.Request{}).ProtoReflect().Descriptor().Fields()
	require.Equal(t, service.Len(), fields.Len(), "methods of the service and fields of Request")
	for i := range fields.Len() {
		request := &pb.Request{}
		request.ProtoReflect().Mutable(fields.Get(i))
		require.Equal(t, fields.Get(i).Message(), service.Get(request.MethodIndex()).Input())
		require.EqualValues(t, service.Get(request.MethodIndex()).Name(), request.Method())
		requests = append(requests, request)
	}
	return requests
}

func TestEveryMethodHasACompleteRowOfItsKind(t *testing.T) {
	for _, request := range listEmptyRequests(t) {
		expected := []string{"validate", "estimateCost", "onFullDisk", "bucketList", "findOffer"}
		switch _, isSpanScoped := request.StartKey(); {
		case !request.IsMutation():
			expected = []string{"validate", "estimateCost", "timeSource", "answer"}
		case isSpanScoped:
			expected = append(expected, "prefetchInSpan", "evaluateInSpan")
		default:
			expected = append(expected, "prefetch", "evaluate")
		}
		var actual []string
		for column, value := range reflect.ValueOf(*findMethod(request)).Fields() {
			if !value.IsZero() {
				actual = append(actual, column.Name)
			}
		}
		require.Equal(t, expected, actual, "columns of %s in methods.go", request.Method())
	}
}

// A rejected mutation would otherwise leak its location, and a collected location could be referenced again.
func TestEveryMutationWithALocationOffersIt(t *testing.T) {
	for _, request := range listEmptyRequests(t) {
		message := request.Message().ProtoReflect()
		if field := message.Descriptor().Fields().ByName("location"); field != nil && request.IsMutation() {
			message.Set(field, protoreflect.ValueOfBytes([]byte("volume-7")))
			require.EqualValues(t, "volume-7", FindOfferedLocation(request), request.Method())
		}
	}
}

func TestRangedGetCostsAsMuchAsItsPageOfParts(t *testing.T) {
	pageCost := EstimateCost((&pb.ListPartsRequest{}).Envelope())
	for length, expected := range map[int64]int{0: pageCost, 1 << 40: pageCost, 64 << 20: 1} {
		request := &pb.GetObjectRequest{Range: &pb.ByteRange{Length: length}}
		require.Equal(t, expected, EstimateCost(request.Envelope()), "length=%d", length)
	}
}
