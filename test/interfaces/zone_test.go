package interfaces

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestReadsFailOverFromTheirZoneAndARouterIsReadyWithAMajority(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1, ZoneCount: 3}})
	region.RequireCLI("bucket", "create", "acme/photos")
	region.RequireCLI("object", "put", "acme/photos/k", "--etag", "e1")
	leaderName := region.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return status.Cells[0].Leader != ""
	}).Cells[0].Leader
	var followers []*devcluster.Process
	for _, node := range region.Nodes {
		if !node.ControlOnly && node.Name != leaderName {
			followers = append(followers, node)
		}
	}
	waitForReadiness := func(expected int) {
		require.Eventually(t, func() bool {
			response, err := http.Get(region.Router.HTTPURL + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == expected
		}, devtest.Timeout, devtest.Timeout/1000)
	}
	region.Router.Stop()
	region.Router.Command = append(region.Router.Command, "--zone", followers[0].Zone)
	require.NoError(t, region.Router.Start())
	waitForReadiness(http.StatusOK)

	config := region.ClientConfig()
	config.Zone, config.CallTimeout = followers[0].Zone, client.MaxCommitTimeout
	inZone, err := client.New(t.Context(), config)
	require.NoError(t, err)
	defer inZone.Close()
	const readCount = 100
	requireReads := func() {
		for range readCount {
			request := &cellindexv1.GetObjectRequest{Account: "acme", Bucket: "photos", Key: "k"}
			_, err := inZone.GetObject(t.Context(), request)
			require.NoError(t, err)
			response, err := http.Post(region.Router.HTTPURL+cellindexv1.IndexService_GetObject_FullMethodName,
				"application/json", strings.NewReader(`{"account": "acme", "bucket": "photos", "key": "k"}`))
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
		}
	}
	requireReads()
	require.Positive(t, inZone.Stats().FollowerReads)

	require.NoError(t, followers[0].Signal(syscall.SIGSTOP))
	requireReads()
	waitForReadiness(http.StatusOK)
	followers[1].Kill()
	waitForReadiness(http.StatusServiceUnavailable)
	require.NoError(t, followers[0].Signal(syscall.SIGCONT))
	waitForReadiness(http.StatusOK)
}
