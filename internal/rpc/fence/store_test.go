package fence

import (
	"testing"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// A leader without a fence creates one that has only the incarnation.
func TestMergeCompletesFenceWithoutDetails(t *testing.T) {
	store := Open(Config{})
	store.Merge(t.Context(), &peerpb.Fence{CellId: 1, Incarnation: 2})
	store.Merge(t.Context(), &peerpb.Fence{CellId: 1, Incarnation: 2, V3Recoveries: []*peerpb.SpanRecord{{}}})
	knownissue.ExpectFailure(t, "incomplete-fence", len(store.ListV3Recoveries()) == 0)
}
