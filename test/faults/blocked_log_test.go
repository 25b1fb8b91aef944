package faults

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// createFullPipe returns the path of a named pipe on which every write blocks.
func createFullPipe(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "log")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	descriptor, err := syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, syscall.Close(descriptor)) })
	for err == nil {
		_, err = syscall.Write(descriptor, make([]byte, 4096))
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	return path
}

func TestNodesServeAndMoveABucketWhileNobodyReadsTheirLogs(t *testing.T) {
	t.Parallel()
	pipe, region := createFullPipe(t), devtest.Start(t, devcluster.Config{})
	bucket := createBucket(t, region.NewClient(), faultedCell, "photos")
	devcluster.KillAll(region.Nodes...)
	for _, node := range region.Nodes {
		logFile := node.LogFile
		node.LogFile = pipe
		err := node.Start()
		node.LogFile = logFile
		require.NoError(t, err)
	}
	region.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return status.Health == cellindexv1.Health_HEALTH_HEALTHY
	})
	region.RequireCLI("bucket", "move", bucket.account+"/"+bucket.name)
	require.NoError(t, bucket.putObject(t.Context(), "key"))
}
