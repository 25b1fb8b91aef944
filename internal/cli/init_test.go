package cli

import (
	"bufio"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestInitPrintsTheCommandThatFinishesABucketRestore(t *testing.T) {
	problems := listRestoreProblems(&cellindexv1.InitializeRegionResponse{
		RegionId: "east",
		UnfinishedRestores: []*cellindexv1.RestoreBucketRequest{
			{Account: "acme", Bucket: "photos", Time: timestamppb.New(time.Unix(1_800_000_000, 1))},
		},
	})
	require.Len(t, problems, 1)
	require.Contains(t, problems[0],
		"cellindex bucket restore acme/photos --time 2027-01-15T08:00:00.000000001Z --confirm --region-id east")
}

// listenWithoutAnswering returns the address of a listener that closes each connection.
func listenWithoutAnswering(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connection.Close()
		}
	}()
	return listener.Addr().String()
}

func TestInitSaysWhichEndpointDoesNotAnswer(t *testing.T) {
	address := listenWithoutAnswering(t)
	endpoints := "--endpoints=" + address + "," + listenWithoutAnswering(t) + "," + listenWithoutAnswering(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stderr, stderrWriter := io.Pipe()
	go func() {
		Run(ctx, []string{"init", "--cells=1", "--wait-timeout=20s", endpoints}, io.Discard, stderrWriter)
		stderrWriter.Close()
	}()
	reader := bufio.NewReader(stderr)
	firstLine, err := reader.ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, firstLine, "Waiting for a node at "+address+": ")
	cancel()
	_, err = io.Copy(io.Discard, reader)
	require.NoError(t, err)
}
