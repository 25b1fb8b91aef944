package move

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestReceiverImportsOnlyChunksBeforeARequestedDigest(t *testing.T) {
	newBatch := func(from, to uint64) *peerpb.TransferRequest {
		batch := &peerpb.TransferBatch{From: &peerpb.MoveProgress{Sequence: from}, To: &peerpb.MoveProgress{Sequence: to}}
		return &peerpb.TransferRequest{Body: &peerpb.TransferRequest_Batch{Batch: batch}}
	}
	chunk, journal := newBatch(1, 1), newBatch(1, 2)
	digest := &peerpb.TransferRequest{Body: &peerpb.TransferRequest_Digest{Digest: &peerpb.TransferDigestRequest{}}}
	r := &receiver{imports: make([]pendingImport, 1)}
	require.True(t, r.canStart(journal))

	require.NoError(t, r.startRequest(digest))
	require.False(t, r.canStart(journal))
	require.True(t, r.canStart(chunk))

	r.imports = make([]pendingImport, maxPendingImportCount)
	require.False(t, r.canStart(chunk))
	require.True(t, r.canStart(digest))
}
