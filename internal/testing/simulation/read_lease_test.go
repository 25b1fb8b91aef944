package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/replica"
)

// leaseReader is a client that reaches only the leader.
type leaseReader struct {
	*client.Client
	t *testing.T
}

// startLeaseReader returns once a lease covers the reads of key, whose ETag is "old".
func startLeaseReader(t *testing.T, region *Region, leader *Machine) leaseReader {
	for _, machine := range region.Machines {
		if machine != leader {
			region.Partition(ListHosts(machine), []string{"reader"})
		}
	}
	reader := leaseReader{region.connectClient(region.newEndpoint("reader"),
		client.Config{Endpoints: []string{leader.getAddress()}}), t}
	_, err := reader.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket})
	require.NoError(t, err)
	requirePut(t, reader.Client, "old")
	for range 20 {
		time.Sleep(50 * time.Millisecond)
		require.Equal(t, "old", reader.readETag())
	}
	return reader
}

// readETag returns "" if the leader does not answer within 50 ms.
func (r leaseReader) readETag() string {
	ctx, cancel := context.WithTimeout(r.t.Context(), 50*time.Millisecond)
	defer cancel()
	response, _ := r.GetObject(ctx, &cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: key})
	return response.GetObject().GetEtag()
}

func requirePut(t *testing.T, writer *client.Client, etag string) {
	request := &cellindexv1.PutObjectRequest{Account: account, Bucket: bucket, Key: key, Etag: etag}
	_, err := writer.PutObject(t.Context(), request)
	require.NoError(t, err)
}

func TestLeaderWhoseClockStandsStillServesNoStaleRead(t *testing.T) {
	Run(t, Config{LeaseNodeCount: 3}, func(t *testing.T, region *Region) {
		frozen := region.WaitForVoters(faultedCell)[0]
		region.Partition(ListHosts(frozen), []string{"writer"})
		writer := region.connectClient(region.newEndpoint("writer"), client.Config{
			Endpoints: []string{region.ControlMachines()[0].getAddress()},
		})
		reader := startLeaseReader(t, region, frozen)

		frozen.FreezeLeaseClock()
		region.Depose(frozen)
		require.Equal(t, "old", reader.readETag(), "the test needs reads that only the lease confirms")
		requirePut(t, writer, "new")
		require.True(t, frozen.process.node.Report().Replicas[0].Status.Serving, "the test needs two leaders at once")
		require.Empty(t, reader.readETag())
	})
}

// A node forwards a unary call itself, so no second clock could show that the node was frozen.
func TestUnaryReadUsesNoLease(t *testing.T) {
	Run(t, Config{LeaseNodeCount: 3}, func(t *testing.T, region *Region) {
		leader := region.WaitForVoters(faultedCell)[0]
		reader := startLeaseReader(t, region, leader)
		service := cellindexv1.NewIndexServiceClient(region.Connect(leader))
		request := &cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: key}
		for range 20 {
			time.Sleep(50 * time.Millisecond)
			_, err := service.GetObject(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, "old", reader.readETag())
		}
		region.Isolate(leader)
		require.Equal(t, "old", reader.readETag(), "the test needs a valid lease")
		_, err := service.GetObject(t.Context(), request)
		require.Error(t, err)
	})
}

func TestFiveReplicasWithMixedLeaseSettingsAreLinearizable(t *testing.T) {
	var shapes []Config
	for _, leaseNodeCount := range []int{2, 3, 4} {
		shapes = append(shapes, Config{ReplicaCount: 5, LeaseNodeCount: leaseNodeCount})
	}
	runSeeds(t, shapes, func(_ *testing.T, region *Region) {
		load := region.StartLoad(region.DataMachines()...)
		for range 5 {
			heal := region.Depose(region.WaitForVoters(faultedCell)[0])
			time.Sleep(3 * replica.LeaseDuration)
			load.RequireProgress()
			heal()
			region.WaitUntilHealthy()
			time.Sleep(replica.LeaseDuration)
		}
		load.RequireValidHistory()
	})
}
