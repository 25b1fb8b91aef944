package interfaces

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// openIdleConnection sends request, and returns once the server has accepted the connection.
func openIdleConnection(t *testing.T, address, request string) {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(devtest.Timeout)))
	_, err = conn.Write([]byte(request))
	require.NoError(t, err)
	_, err = conn.Read(make([]byte, 1))
	require.NoError(t, err)
}

func TestIdleConnectionsLeaveDescriptorsFree(t *testing.T) {
	const (
		descriptorLimit = 512
		grpcPreface     = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
		httpRequest     = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"
	)
	r := startRegion(t)
	r.executeRequest(&cellindexv1.CreateBucketRequest{Account: "acme", Bucket: "photos"})
	processes := append(r.ListDataNodes(), r.Router)
	for _, process := range processes {
		limit := unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}
		require.NoError(t, unix.Prlimit(process.PID(), unix.RLIMIT_NOFILE, &limit, nil))
	}
	for range descriptorLimit {
		for _, process := range processes {
			httpURL, err := url.Parse(process.HTTPURL)
			require.NoError(t, err)
			openIdleConnection(t, process.Address, grpcPreface)
			openIdleConnection(t, httpURL.Host, httpRequest)
			descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", process.PID()))
			require.NoError(t, err)
			require.Less(t, len(descriptors), descriptorLimit*31/32, process.Name)
		}
	}
	// A node also reserves descriptors for its table files, replicas and peers.
	for _, node := range r.ListDataNodes() {
		descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.PID()))
		require.NoError(t, err)
		require.Less(t, len(descriptors), descriptorLimit*27/32, node.Name)
	}
	put := &cellindexv1.PutObjectRequest{Account: "acme", Bucket: "photos", Key: "k"}
	r.executeRequest(put)
	_, err := r.NewClient().PutObject(t.Context(), put)
	require.NoError(t, err)
	r.RequireCLI("limit", "set", "acme", "1000")
}
