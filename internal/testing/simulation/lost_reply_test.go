package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// TestRetryAfterALostReplyReturnsTheOriginalResult withholds the reply to a committed
// conditional PUT, overwrites the key, and disrupts the cell before the client's retry arrives.
func TestRetryAfterALostReplyReturnsTheOriginalResult(t *testing.T) {
	for name, disrupt := range map[string]func(*Region){
		"failover":     func(region *Region) { PowerOff(region.WaitForVoters(faultedCell)[0]) },
		"cold restart": func(region *Region) { PowerOff(region.Machines...); region.StartAll() },
		"rebuild of every replica": func(region *Region) {
			for _, machine := range region.DataMachines() {
				machine.Kill()
				machine.WipeDisk()
				machine.Start()
				region.WaitUntilHealthy()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Config{}, func(t *testing.T, region *Region) { runLostReply(t, region, disrupt) })
		})
	}
}

func runLostReply(t *testing.T, region *Region, disrupt func(*Region)) {
	retrying, other := region.NewClient("retrying"), region.NewClient("other")
	_, err := retrying.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket})
	require.NoError(t, err)
	_, err = retrying.PutBucketVersioning(t.Context(), &cellindexv1.PutBucketVersioningRequest{
		Account: account, Bucket: bucket, Enabled: true,
	})
	require.NoError(t, err)

	heal := region.BlockLinks(ListLinks(ListHosts(region.Machines...), []string{"retrying"}))
	var retriedVersionID string
	retried := make(chan error, 1)
	request := &cellindexv1.PutObjectRequest{
		Account: account, Bucket: bucket, Key: key, Etag: "first", IfNoneMatch: "*",
	}
	retrying.Start(request.Envelope(), client.MaxCommitTimeout, func(response *cellindexv1.Response, err error) {
		retriedVersionID = response.GetPutObject().GetVersionId()
		retried <- err
	})
	time.Sleep(100 * time.Millisecond)
	second, err := other.PutObject(t.Context(), &cellindexv1.PutObjectRequest{
		Account: account, Bucket: bucket, Key: key, Etag: "second", IfMatch: "first",
	})
	require.NoError(t, err)

	region.Network.ResetConnections("retrying", ListHosts(region.Machines...))
	disrupt(region)
	require.Empty(t, retried)
	heal()
	require.NoError(t, <-retried)

	listing, err := other.ListObjectVersions(t.Context(), &cellindexv1.ListObjectVersionsRequest{
		Account: account, Bucket: bucket,
	})
	require.NoError(t, err)
	var actual []string
	for _, version := range listing.Versions {
		actual = append(actual, version.VersionId)
	}
	require.Equal(t, []string{second.VersionId, retriedVersionID}, actual)
}
