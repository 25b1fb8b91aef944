// Package dev uses "cellindex dev" as a script outside the repository does: through
// region.json, the command line and the router's ports only.
package dev

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

const pollInterval = 25 * time.Millisecond

func TestMain(m *testing.M) { devtest.Main(m) }

type processDescription struct {
	Name    string   `json:"name"`
	Address string   `json:"address"`
	URL     string   `json:"url"`
	HTTPURL string   `json:"http_url"`
	PID     int      `json:"pid"`
	Command []string `json:"command"`
}

type regionDescription struct {
	Endpoints []string             `json:"endpoints"`
	Router    processDescription   `json:"router"`
	Nodes     []processDescription `json:"nodes"`
}

type cellStatus struct {
	ID      string   `json:"id"`
	Serving bool     `json:"serving"`
	Leader  string   `json:"leader"`
	Voters  []string `json:"voters"`
}

// requireReadiness accepts an earlier 503 only for a replica without a leader. A cell serves
// before its last follower has heard from the leader, and a busy machine causes elections.
func requireReadiness(t *testing.T, node processDescription) {
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		response, err := http.Get(node.HTTPURL + "/readyz")
		code, body := readResponse(t, response, err)
		if code == http.StatusOK {
			return
		}
		require.Equal(t, http.StatusServiceUnavailable, code, body)
		require.Contains(t, body, "it knows no leader")
		require.True(t, time.Now().Before(deadline), "/readyz of %s: %s", node.Name, body)
	}
}

func TestDevRegion(t *testing.T) {
	directory := t.TempDir()
	// Nothing reserves the ports between the two runs, so they are below those that --base-port=0 selects.
	basePort := strconv.Itoa(20_000 + rand.IntN(1900))
	region, stop := startDev(t, directory, "--nodes", "3", "--racks", "3", "--cells", "1", "--base-port", basePort)
	region.runCLI(t, "bucket", "create", "acme/photos")
	code, body := region.postJSON(t,
		"PutObject",
		`{"account": "acme", "bucket": "photos", "key": "a.jpg", "size": 3, "etag": "e1", "location": "AQID"}`,
	)
	require.Equal(t, http.StatusOK, code, body)

	t.Run("every process serves gRPC with reflection and health checks", func(t *testing.T) {
		for _, address := range append(region.Endpoints, strings.TrimPrefix(region.Router.URL, "http://")) {
			requireReflectionAndHealth(t, address)
		}
	})
	t.Run("every node serves its HTTP pages", func(t *testing.T) {
		for _, node := range region.Nodes {
			for _, path := range []string{"/", "/metrics", "/healthz"} {
				response, err := http.Get(node.HTTPURL + path)
				code, body := readResponse(t, response, err)
				require.Equal(t, http.StatusOK, code, "%s of %s: %s", path, node.Name, body)
			}
			requireReadiness(t, node)
		}
	})
	t.Run("a killed process restarts by its command", func(t *testing.T) {
		cell := region.fetchCellStatus(t)
		require.Contains(t, cell.Voters, cell.Leader)
		for _, process := range append(region.Nodes, region.Router) {
			if process.URL != "" || slices.Contains(cell.Voters, process.Name) {
				require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL))
				require.Eventually(t,
					func() bool { return syscall.Kill(process.PID, 0) != nil },
					devtest.Timeout,
					pollInterval,
				)
				startProcess(t, process.Command...)
			}
		}
		region.requireObject(t)
	})
	t.Run("a second run reuses the data", func(t *testing.T) {
		require.NoError(t, stop())
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "region.json")))
		region, _ := startDev(t, directory)
		require.True(t, region.fetchCellStatus(t).Serving)
		region.requireObject(t)
		region.runCLI(t, "object", "delete", "acme/photos/a.jpg")
		code, body := region.postJSON(t, "GetObject", `{"account": "acme", "bucket": "photos", "key": "a.jpg"}`)
		require.Equal(t, http.StatusNotFound, code)
		require.Contains(t, body, `"code":"not_found"`)
	})
}

func TestDevLeavesTheCacheSizeToAGivenMemoryBudget(t *testing.T) {
	region, _ := startDev(t, t.TempDir(),
		"--base-port=0", "--nodes=3", "--cells=1", "--node-flag=--memory-budget=256MiB")
	require.NotEmpty(t, region.Nodes)
	for _, node := range region.Nodes {
		require.NotContains(t, node.Command, "--cache-size")
	}
}

func startProcess(t *testing.T, arguments ...string) (stop func() error) {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	stop = sync.OnceValue(func() error {
		_ = command.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit.
		return command.Wait()
	})
	t.Cleanup(func() { require.NoError(t, stop(), arguments) })
	return stop
}

func startDev(t *testing.T, directory string, flags ...string) (region regionDescription, stop func() error) {
	stop = startProcess(t, append([]string{devtest.GetBinary(t), "dev", "--data-dir", directory}, flags...)...)
	var content []byte
	require.Eventually(t, func() bool {
		content, _ = os.ReadFile(filepath.Join(directory, "region.json"))
		return content != nil
	}, devtest.Timeout, pollInterval)
	require.NoError(t, json.Unmarshal(content, &region))
	return region, stop
}

func (r regionDescription) runCLI(t *testing.T, arguments ...string) []byte {
	command := exec.Command(
		devtest.GetBinary(t),
		append(arguments, "--endpoints", strings.Join(r.Endpoints, ","), "--output", "json")...,
	)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err, arguments)
	return output
}

func (r regionDescription) fetchCellStatus(t *testing.T) cellStatus {
	var result struct {
		Cell  string       `json:"cell"`
		Cells []cellStatus `json:"cells"`
	}
	require.NoError(t, json.Unmarshal(r.runCLI(t, "status"), &result))
	require.NoError(t, json.Unmarshal(r.runCLI(t, "bucket", "locate", "acme/photos"), &result))
	require.Len(t, result.Cells, 1)
	require.Equal(t, result.Cell, result.Cells[0].ID)
	return result.Cells[0]
}

func (r regionDescription) postJSON(t *testing.T, method, request string) (code int, body string) {
	response, err := http.Post(
		r.Router.URL+"/cellindex.v1.IndexService/"+method,
		"application/json",
		strings.NewReader(request),
	)
	return readResponse(t, response, err)
}

func readResponse(t *testing.T, response *http.Response, err error) (code int, body string) {
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func (r regionDescription) requireObject(t *testing.T) {
	index := cellindexv1.NewIndexServiceClient(dialAddress(t, strings.TrimPrefix(r.Router.URL, "http://")))
	// The default timeout of 5 s can be too short for a restart of all voters.
	ctx, cancel := context.WithTimeout(t.Context(), devtest.Timeout)
	defer cancel()
	response, err := index.GetObject(
		ctx,
		&cellindexv1.GetObjectRequest{Account: "acme", Bucket: "photos", Key: "a.jpg"},
		grpc.WaitForReady(true),
	)
	require.NoError(t, err)
	require.Equal(t, []byte{1, 2, 3}, response.Object.Location)
}

func dialAddress(t *testing.T, address string) *grpc.ClientConn {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func requireReflectionAndHealth(t *testing.T, address string) {
	connection := dialAddress(t, address)
	for _, service := range []string{"", "cellindex.v1.IndexService"} {
		health, err := healthpb.NewHealthClient(connection).Check(
			t.Context(),
			&healthpb.HealthCheckRequest{Service: service},
		)
		require.NoError(t, err, address)
		require.Equal(t, healthpb.HealthCheckResponse_SERVING, health.Status, address)
	}

	stream, err := reflectionpb.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{
			FileContainingSymbol: "cellindex.v1.IndexService",
		},
	}))
	reflected, err := stream.Recv()
	require.NoError(t, err, address)
	require.NotEmpty(t,
		reflected.GetFileDescriptorResponse().GetFileDescriptorProto(),
		"%s: %v",
		address,
		reflected.GetErrorResponse(),
	)
}
