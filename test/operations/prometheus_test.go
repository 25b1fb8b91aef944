package operations

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// prometheusServer is a real Prometheus with the files of deploy/.
type prometheusServer struct {
	t       *testing.T
	address string
}

func startPrometheus(t *testing.T, region *devtest.Region) *prometheusServer {
	executable, err := exec.LookPath("prometheus")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("prometheus is not installed")
	}
	require.NoError(t, err)
	viewerDirectory, err := region.IssueCertificate(security.Identity{Name: "prometheus", Role: security.RoleViewer})
	require.NoError(t, err)
	rulesPath, err := filepath.Abs("../../deploy/alerts.yaml")
	require.NoError(t, err)
	replacements := []string{
		"viewer/", viewerDirectory + "/", "alerts.yaml", rulesPath, "router.example.com:7000", region.Router.Address,
	}
	for _, node := range region.Nodes {
		replacements = append(replacements, node.Name+".example.com:7002", strings.TrimPrefix(node.HTTPURL, "https://"))
	}
	example, err := os.ReadFile("../../deploy/prometheus.yaml")
	require.NoError(t, err)
	directory := t.TempDir()
	configPath := filepath.Join(directory, "prometheus.yaml")
	config := strings.NewReplacer(replacements...).Replace(string(example))
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))

	process := &devcluster.Process{Name: "prometheus", LogFile: filepath.Join(directory, "log"), Command: []string{
		executable,
		"--config.file", configPath,
		"--storage.tsdb.path", directory,
		"--web.listen-address", "127.0.0.1:0",
	}}
	require.NoError(t, process.Start())
	t.Cleanup(process.Kill)
	server := &prometheusServer{t: t}
	// Separate goroutines log the address and the readiness, in either order.
	addressPattern := regexp.MustCompile(`msg="Listening on".* address=(\S+)\s`)
	waitUntil(t, "Prometheus is ready", func() bool {
		log, err := os.ReadFile(process.LogFile)
		require.NoError(t, err)
		require.True(t, process.IsRunning(), "%s", log)
		if match := addressPattern.FindSubmatch(log); match != nil && strings.Contains(string(log), "Server is ready") {
			server.address = string(match[1])
		}
		return server.address != ""
	})
	return server
}

// querySeries returns the labels of each series in the result of expression.
func (p *prometheusServer) querySeries(expression string) (series []map[string]string) {
	response, err := http.PostForm("http://"+p.address+"/api/v1/query", url.Values{"query": {expression}})
	require.NoError(p.t, err)
	defer response.Body.Close()
	require.Equal(p.t, http.StatusOK, response.StatusCode, expression)
	var body struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	require.NoError(p.t, json.NewDecoder(response.Body).Decode(&body))
	for _, result := range body.Data.Result {
		series = append(series, result.Metric)
	}
	return series
}

func (p *prometheusServer) waitForSeries(expression string) {
	waitUntil(p.t, "Prometheus has "+expression, func() bool { return len(p.querySeries(expression)) > 0 })
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	for deadline := time.Now().Add(devtest.Timeout); !condition(); time.Sleep(200 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}
