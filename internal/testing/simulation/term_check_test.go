package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

// etagClient reads and writes the ETag of key.
type etagClient struct {
	*client.Client
	t *testing.T
}

func newETagClient(t *testing.T, region *Region, host string) etagClient {
	config := client.Config{Endpoints: []string{region.ControlMachines()[0].getAddress()}}
	return etagClient{region.connectClient(region.newEndpoint(host), config), t}
}

// startCheckingReader returns a client that has confirmed reads of the ETag "old" itself.
func startCheckingReader(t *testing.T, region *Region) etagClient {
	reader := newETagClient(t, region, "reader")
	_, err := reader.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket})
	require.NoError(t, err)
	reader.putETag("old")
	for range 100 {
		time.Sleep(20 * time.Millisecond)
		require.Equal(t, "old", reader.getETag())
	}
	require.NotZero(t, reader.Stats().CheckedReads)
	return reader
}

func (c etagClient) getETag() string {
	request := &cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: key}
	response, err := c.GetObject(c.t.Context(), request)
	require.NoError(c.t, err)
	return response.Object.Etag
}

func (c etagClient) putETag(etag string) {
	request := &cellindexv1.PutObjectRequest{Account: account, Bucket: bucket, Key: key, Etag: etag}
	_, err := c.PutObject(c.t.Context(), request)
	require.NoError(c.t, err)
}

func TestReadTakesOneRoundTrip(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		Run(t, Config{NodeCount: replicaCount, ReplicaCount: replicaCount}, func(t *testing.T, region *Region) {
			const roundTrip = 10 * time.Millisecond
			hosts := append(ListHosts(region.DataMachines()...), "reader")
			region.DegradeLinks(ListLinks(hosts, hosts), faultnet.Conditions{Delay: roundTrip / 2})
			reader := startCheckingReader(t, region)
			for range 20 {
				startTime := time.Now()
				require.Equal(t, "old", reader.getETag())
				require.Less(t, time.Since(startTime), roundTrip*3/2, "simulated time")
			}
		})
	}
}

func TestFiveReplicasAreLinearizableUnderDepositions(t *testing.T) {
	runSeeds(t, []Config{{ReplicaCount: 5}}, func(_ *testing.T, region *Region) {
		load := region.StartLoad(region.DataMachines()...)
		for range 5 {
			heal := region.Depose(region.WaitForVoters(faultedCell)[0])
			time.Sleep(2 * time.Second)
			load.RequireProgress()
			heal()
			region.WaitUntilHealthy()
		}
		load.RequireValidHistory()
	})
}

// With five voters, one follower stays with the deposed leader, and answers a check with its term.
func TestDeposedLeaderAndItsMinorityConfirmNoStaleRead(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		Run(t, Config{NodeCount: replicaCount, ReplicaCount: replicaCount}, func(t *testing.T, region *Region) {
			reader, voters := startCheckingReader(t, region), region.WaitForVoters(faultedCell)
			minority, majority := ListHosts(voters[:replicaCount/2]...), ListHosts(voters[replicaCount/2:]...)
			region.Partition(minority, append(majority, "writer"))
			region.Network.ResetConnections(minority[0], majority)
			time.Sleep(100 * time.Millisecond)
			newETagClient(t, region, "writer").putETag("new")

			isServing := false
			for _, hosted := range voters[0].process.node.Report().Replicas {
				isServing = isServing || hosted.Status.Serving && hosted.Status.Cell.CellId == uint32(faultedCell)
			}
			require.True(t, isServing, "the test needs two leaders at once")
			require.Equal(t, "new", reader.getETag())
		})
	}
}
