package main

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSecondGatewayOnADataDirectoryFailsAndRemovesNoUpload(t *testing.T) {
	h := startHarness(t)
	upload := filepath.Join(h.getPath("objects"), incomingDirectory, "upload")
	require.NoError(t, os.WriteFile(upload, nil, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := runGateway(ctx, options{
		listenAddress: "127.0.0.1:0", endpoints: strings.Join(h.region.Endpoints, ","), connectionLimit: 1,
		dataDirectory: h.getPath("objects"), credentialsFile: h.getPath("credentials"),
		collectInterval: time.Hour, lifecycleDay: fullDay,
	}, func(net.Addr) { cancel() })
	require.FileExists(t, upload)
	require.ErrorContains(t, err, "another gateway")
}
