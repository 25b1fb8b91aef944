package interfaces

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestEveryPortRefusesTooManyEntriesAndKeepsServing(t *testing.T) {
	t.Parallel()
	started := devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}})
	deletion := &cellindexv1.DeleteObjectsRequest{Account: account, Bucket: "absent"}
	for range 100_000 {
		deletion.Objects = append(deletion.Objects, &cellindexv1.ObjectIdentifier{})
	}
	for name, call := range map[string]caller{
		"client":      newClientCaller(started.NewClient()),
		"node-grpc":   newGRPCCaller(t, started.Nodes[0].Address),
		"router-grpc": newGRPCCaller(t, started.Router.Address),
		"json":        newJSONCaller(t, started.Router.HTTPURL),
	} {
		_, err := call(t.Context(), deletion)()
		require.ErrorIs(t, cellindexv1.AsError(err), cellindexv1.Error_INVALID_ARGUMENT, name)
		require.ErrorContains(t, err, " entries", name)
		call.requireOutcome(t, cellindexv1.Error_NO_SUCH_BUCKET, newGet("absent", absentKey))
	}

	conn, err := grpc.NewClient(started.Nodes[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	initialization := &cellindexv1.InitializeRegionRequest{Addresses: make([]string, 1_000_000)}
	_, err = cellindexv1.NewBootstrapServiceClient(conn).InitializeRegion(t.Context(), initialization)
	require.ErrorContains(t, err, "addresses has too many entries")
}
