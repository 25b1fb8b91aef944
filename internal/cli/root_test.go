package cli

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
)

func TestCommandLineErrorsNameTheExpectedValue(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	router := grpc.NewServer()
	defer router.Stop()
	go func() { _ = router.Serve(listener) }()

	for _, test := range []struct {
		commandLine, expected string
		expectedCode          exitCode
	}{
		{"bucket list", "received 0; expected ACCOUNT\n", exitUsage},
		{"version --endpoints http://127.0.0.1:7001", "expected HOST:PORT", exitUsage},
		{"version --endpoints http://127.0.0.1", "expected HOST:PORT", exitUsage},
		{"version --endpoints 127.0.0.1", "expected HOST:PORT", exitUsage},
		{"status --endpoints " + listener.Addr().String(), "addresses of nodes, not of routers", exitFailure},
	} {
		var stderr bytes.Buffer
		require.Equal(t,
			int(test.expectedCode),
			Run(t.Context(), strings.Fields(test.commandLine), io.Discard, &stderr),
			test.commandLine,
		)
		require.Contains(t, stderr.String(), test.expected)
	}
}

func TestCertificatesCanBeIssuedBeforeTheirDirectoryExists(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("CELLINDEX_CERTS_DIR", "certs")
	for _, step := range []struct {
		commandLine string
		expected    exitCode
	}{
		{"status", exitFailure},
		{"version", exitSuccess},
		{"cert create-ca ca", exitSuccess},
		{"cert issue certs --ca-dir ca --role frontend --name uploader --accounts=", exitUsage},
		{"cert issue certs --ca-dir ca --role operator --name alice", exitSuccess},
	} {
		actual := Run(t.Context(), strings.Fields(step.commandLine), io.Discard, t.Output())
		require.Equal(t, int(step.expected), actual, step.commandLine)
	}
}
