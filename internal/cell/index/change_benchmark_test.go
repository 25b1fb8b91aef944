package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

// BenchmarkReadChanges times one change, from flushed tables to the wire format.
func BenchmarkReadChanges(b *testing.B) {
	const changeCount = 100_000
	for _, batchSize := range []int{1, 100} {
		b.Run(fmt.Sprint(batchSize, "-per-entry"), func(b *testing.B) {
			f := newPebbleFixture(b)
			require.NoError(b, f.executeBatch(addressRequest(&pb.PutBucketChangeFeedRequest{Enabled: true})))
			for first := 0; first < changeCount; first += batchSize {
				var puts []*pb.Request
				for i := first; i < first+batchSize; i++ {
					puts = append(puts, addressRequest(newPut(formatBenchmarkKey(i), computeETag(fmt.Sprint(i)))))
				}
				f.scope.Time++
				require.NoError(b, f.executeBatch(puts...))
			}
			require.NoError(b, f.pebble.Flush())
			view, request := f.pebble.NewView(), &pb.ReadChangesRequest{}
			defer view.Close()
			b.ReportAllocs()
			b.ResetTimer()
			for count := 0; count < b.N; count += maxPageSize {
				response, err := f.reader.Read(view, f.scope, addressRequest(request))
				require.NoError(b, err)
				_, err = response.MarshalVT()
				require.NoError(b, err)
				if request.Cursor = response.GetReadChanges().NextCursor; count%changeCount == changeCount-maxPageSize {
					request.Cursor = nil
				}
			}
		})
	}
}
