package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func TestClientCallsAnUnreachableLeaderThroughAFollower(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		voters := region.WaitForVoters(faultedCell)
		config := client.Config{Endpoints: region.listAddresses(), CallTimeout: 2 * time.Second}
		connected := region.connectClient(region.newEndpoint("connected"), config)
		_, err := connected.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{
			Account: account, Bucket: bucket,
		})
		require.NoError(t, err)
		requireService := func(caller *client.Client) {
			etag := client.NewRequestID()
			put := &cellindexv1.PutObjectRequest{Account: account, Bucket: bucket, Key: key, Etag: etag}
			_, err := caller.PutObject(t.Context(), put)
			require.NoError(t, err)
			get := &cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: key}
			actual, err := caller.GetObject(t.Context(), get)
			require.NoError(t, err)
			require.Equal(t, etag, actual.Object.Etag)
		}

		heal := region.Partition(ListHosts(voters[0]), []string{"connected", "new"})
		for _, caller := range []*client.Client{connected, region.connectClient(region.newEndpoint("new"), config)} {
			for range 10 {
				requireService(caller)
				time.Sleep(time.Second)
			}
		}
		require.Same(t, voters[0], region.WaitForVoters(faultedCell)[0], "a client must cause no election")

		heal()
		region.Partition(ListHosts(voters[1:]...), []string{"connected"})
		requireService(connected)
	})
}

func TestWriteSucceedsIfItsSlowLeaderIsCutOffFromTheClientAfterAPong(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		voters := region.WaitForVoters(faultedCell)
		// The timeout ends before the client's periodic pings, which cover one random cell every 3 s.
		config := client.Config{Endpoints: region.listAddresses(), CallTimeout: 2 * time.Second}
		caller := region.connectClient(region.newEndpoint("caller"), config)
		_, err := caller.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket})
		require.NoError(t, err)

		heal := region.BlockLinks(ListLinks(ListHosts(voters[1:]...), ListHosts(voters[0])))
		// The client pings after 400 ms, and the followers would campaign after 700 ms.
		time.AfterFunc(500*time.Millisecond, func() {
			region.Partition(ListHosts(voters[0]), []string{"caller"})
			heal()
		})
		put := &cellindexv1.PutObjectRequest{Account: account, Bucket: bucket, Key: key, Etag: "e"}
		_, err = caller.PutObject(t.Context(), put)
		require.NoError(t, err)
		require.Same(t, voters[0], region.WaitForVoters(faultedCell)[0], "the test needs an unchanged leader")
	})
}

func TestWriteWhoseReplyTheProxyLosesHasAnUnknownOutcome(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		voters := region.WaitForVoters(faultedCell)
		leader, proxy := voters[0], voters[1]
		region.Partition(ListHosts(leader, voters[2]), []string{"proxied"})
		proxied := region.connectClient(region.newEndpoint("proxied"),
			client.Config{Endpoints: []string{proxy.getAddress()}})
		_, err := proxied.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket})
		require.NoError(t, err)

		region.BlockLinks(ListLinks(ListHosts(leader), ListHosts(proxy)))
		time.AfterFunc(50*time.Millisecond, func() { region.Depose(proxy) })
		result := make(chan error, 1)
		put := &cellindexv1.PutObjectRequest{Account: account, Bucket: bucket, Key: key, Etag: "committed"}
		proxied.Start(put.Envelope(), time.Second, func(_ *cellindexv1.Response, err error) { result <- err })
		require.Equal(t, cellindexv1.Error_UNKNOWN, cellindexv1.AsError(<-result).GetOutcome())

		get := &cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: key}
		_, err = region.NewClient("direct").GetObject(t.Context(), get)
		require.NoError(t, err, "the test needs a committed write")
	})
}
