package index

import (
	"errors"
	"testing"
	"time"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestKnownIssueLostPartitionResolvesNoWriteOfALaterHistory(t *testing.T) {
	f := newSplitFixture(t)
	f.scope.Time += time.Hour
	f.splitAt("m")
	f.recoverCell(1, newEmptyFixture(t))
	f.maintainPartitions()
	laterHistoryID := f.spans[1].historyID
	f.recoverCell(1, f.copyCell(1))
	f.maintainPartitions()
	_, err := f.resolveExpiredWrite("z", laterHistoryID)
	knownissue.ExpectFailure(t, "recovery-leaks-bytes", errors.Is(err, pb.Error_NO_SUCH_BUCKET))
}
