package cell_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell"
)

// errorReceiver keeps the error of a call.
type errorReceiver chan *cellindexv1.Error

func (r errorReceiver) CompleteCall(result *cell.Result) { r <- result.Error }

func TestFollowerReadIncludesEveryAcknowledgedWrite(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		node := f.ListOthers(f.WaitForLeader())[0]
		writeAndReadOnFollower := func(object string) *cellindexv1.Error {
			f.requireSuccess(f.newPut(bucketKey, object))
			call, result := f.newGet(bucketKey, object), make(errorReceiver, 1)
			call.Completer, call.AllowsFollower = result, true
			f.GetReplica(node).Submit(&call)
			return <-result
		}
		require.Nil(t, writeAndReadOnFollower("first"))
		require.Nil(t, writeAndReadOnFollower("second"))
		f.Isolate(node)
		require.Equal(t, cellindexv1.Error_UNAVAILABLE, writeAndReadOnFollower("third").GetReason())
	})
}
