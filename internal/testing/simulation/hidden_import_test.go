package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// The first cell has cached that the bucket exists, and gets the rows of the import back as plain writes.
func TestIncompleteImportStaysHiddenInACellThatHasServedItsBucket(t *testing.T) {
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		getObject := func() error {
			_, err := p.writer.client.GetObject(t.Context(),
				&cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: key})
			return err
		}
		require.ErrorIs(t, getObject(), cellindexv1.Error_NO_SUCH_KEY)
		p.startMove()
		p.waitForOperations()

		connection := region.Connect(region.WaitForVoters(p.destination)[0])
		batch, err := cellindexv1.NewBulkServiceClient(connection).ImportBatch(t.Context())
		require.NoError(t, err)
		require.NoError(t, batch.Send(&cellindexv1.ImportSegment{
			Account: bulkName, Bucket: bulkName, ImportId: "input", Cell: uint32(p.destination),
			Versions: []*cellindexv1.ObjectVersion{{Key: key}},
		}))
		response, err := batch.CloseAndRecv()
		require.NoError(t, err)
		require.Nil(t, response.Results[0].Error)

		region.runCellOperation(&cellindexv1.StartOperationRequest{
			Kind: cellindexv1.Operation_REMOVE_CELLS, Cells: []string{p.destination.String()},
		}, 1)
		require.ErrorIs(t, getObject(), cellindexv1.Error_NO_SUCH_BUCKET)
	})
}
