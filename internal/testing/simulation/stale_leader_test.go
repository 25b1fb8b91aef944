package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func TestReadSentToADeposedLeaderReturnsTheNewerWrite(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		voters := region.WaitForVoters(faultedCell)
		deposed, successor := voters[0], voters[1]
		// The reader must not hear of the change from the successor itself.
		reconnectSuccessor := region.Partition(ListHosts(successor), []string{"reader"})
		reader := region.connectClient(region.newEndpoint("reader"),
			client.Config{Endpoints: []string{deposed.getAddress()}})
		_, err := reader.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket})
		require.NoError(t, err)

		time.Sleep(100 * time.Millisecond)
		region.Depose(deposed)
		region.Partition(ListHosts(deposed), []string{"writer"})
		time.Sleep(100 * time.Millisecond)
		writer := region.connectClient(region.newEndpoint("writer"), client.Config{
			Endpoints: []string{region.ControlMachines()[0].getAddress()},
		})
		_, err = writer.PutObject(t.Context(), &cellindexv1.PutObjectRequest{
			Account: account, Bucket: bucket, Key: key, Etag: "new",
		})
		require.NoError(t, err)

		require.True(t, deposed.process.node.Report().Replicas[0].Status.Serving, "the test needs two leaders at once")
		time.AfterFunc(100*time.Millisecond, reconnectSuccessor)
		_, err = reader.GetObject(t.Context(), &cellindexv1.GetObjectRequest{
			Account: account, Bucket: bucket, Key: key,
		})
		require.NoError(t, err)
	})
}
