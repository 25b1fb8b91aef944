package move

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

func TestDestinationBrieflyRequestsFollowerReadsIfTheSpanNeededThem(t *testing.T) {
	for name, test := range map[string]struct {
		movedKey          routing.Key
		followerReadCount int
		expected          bool
	}{
		"busy bucket":                {bucketKey, 100, true},
		"no follower reads":          {bucketKey, 0, false},
		"idle bucket of a busy cell": {routing.Key{2}, 100, false},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, func(t *testing.T, r *region) {
				w := r.startWriter(bucketKey)
				w.stop()
				request := (&cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: "key"}).Envelope()
				for range 25 { // More than one statistics interval.
					r.cells[1].Do(cell.Call{Request: request, Key: bucketKey, FollowerReadCount: test.followerReadCount})
					time.Sleep(100 * time.Millisecond)
				}
				r.requireOutcome(newMove(routing.SingleKeySpan(test.movedKey), 1, 2), peerpb.TransferStatus_FINISHED)

				read := cell.Call{Request: request, Key: test.movedKey}
				require.Equal(t, test.expected, r.cells[2].Do(read).RequestsFollowerReads)
				time.Sleep(time.Second)
				require.False(t, r.cells[2].Do(read).RequestsFollowerReads)
			})
		})
	}
}
