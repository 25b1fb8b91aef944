package shipping

import (
	"bytes"
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const shareName = "tables"

// fixture is a node that fetches one file from itself.
type fixture struct {
	*Service
	address, outputPath string
	content             []byte
	file                File
	damageReports       chan error
}

func newFixture(t testing.TB, size int) *fixture {
	f := &fixture{
		Service:       NewService(Config{FS: vfs.Default}),
		outputPath:    filepath.Join(t.TempDir(), "copy"),
		content:       make([]byte, size),
		damageReports: make(chan error, 1),
	}
	t.Cleanup(f.Close)
	rand.Read(f.content)
	f.file = File{Name: "table", Size: int64(size), Checksum: ComputeChecksum(f.content)}
	share := Share{
		Directory:       t.TempDir(),
		BypassPageCache: true,
		ReportDamage:    func(err error) { f.damageReports <- err },
	}
	require.NoError(t, WriteFile(t.Context(), vfs.Default, filepath.Join(share.Directory, f.file.Name), f.content))
	t.Cleanup(f.Share(shareName, share))

	server, err := transport.Listen(transport.ServerConfig{Address: "127.0.0.1:0"})
	require.NoError(t, err)
	peerpb.RegisterShippingServiceServer(server.GRPC(), f.Service)
	server.Serve()
	t.Cleanup(server.Stop)
	f.address = server.Address()
	return f
}

func (f *fixture) fetchFile(ctx context.Context) error {
	return f.Fetch(ctx, f.address, shareName, f.file, f.outputPath)
}

func (f *fixture) requireCopy(t *testing.T) {
	require.NoError(t, f.fetchFile(t.Context()))
	actual, err := os.ReadFile(f.outputPath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(f.content, actual), "the copy differs")
	require.NoFileExists(t, f.outputPath+PartialSuffix)
}

func TestFetchCopiesFilesOfAnySize(t *testing.T) {
	for _, size := range []int{0, 1, chunkSize, 2*writebackSize + 1} {
		newFixture(t, size).requireCopy(t)
	}
}

func TestFetchReceivesOnlyWhatAnInterruptedFetchLacks(t *testing.T) {
	f := newFixture(t, 5*chunkSize)
	ctx, cancel := context.WithTimeout(t.Context(), 10*idleTimeout)
	defer cancel()
	// A limiter refuses a wait that would pass the deadline, so each attempt gets three chunks.
	f.incomingBandwidth.limiter = rate.NewLimiter(1, 3*chunkSize)
	require.Error(t, f.fetchFile(ctx))
	require.NoFileExists(t, f.outputPath)
	f.incomingBandwidth.limiter = rate.NewLimiter(1, 3*chunkSize)
	require.NoError(t, f.fetchFile(ctx))
	f.requireCopy(t)
}

func TestSourceObservesTheProgressOfASlowReceiver(t *testing.T) {
	const chunkCount = 3
	f := newFixture(t, chunkCount*chunkSize)
	var readCount atomic.Int64
	f.shares.Load(shareName).ObserveRead = func(error) { readCount.Add(1) }
	f.progressInterval = 0
	f.requireCopy(t)
	require.EqualValues(t, 2*chunkCount, readCount.Load())
}

func TestFetchReplacesADamagedPartialFile(t *testing.T) {
	const size = 2 * chunkSize
	for _, partialSize := range []int{100, size, size + 1} {
		f := newFixture(t, size)
		require.NoError(t, os.WriteFile(f.outputPath+PartialSuffix, make([]byte, partialSize), 0o600))
		f.requireCopy(t)
	}
}

func TestSourceReportsADamagedFile(t *testing.T) {
	for _, change := range []func(*File){func(f *File) { f.Checksum++ }, func(f *File) { f.Size++ }} {
		f := newFixture(t, chunkSize+1)
		change(&f.file)
		require.Equal(t, codes.DataLoss, status.Code(f.fetchFile(t.Context())))
		require.ErrorIs(t, <-f.damageReports, kv.ErrCorruption)
		require.NoFileExists(t, f.outputPath)
	}
}

func TestSourceServesOnlySharedFiles(t *testing.T) {
	f := newFixture(t, 1)
	require.Equal(t, codes.NotFound, status.Code(f.Fetch(t.Context(), f.address, "other", f.file, f.outputPath)))
	for name, expected := range map[string]codes.Code{"absent": codes.NotFound, "../table": codes.InvalidArgument} {
		f.file.Name = name
		require.Equal(t, expected, status.Code(f.fetchFile(t.Context())), name)
	}
}
