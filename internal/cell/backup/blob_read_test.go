package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/filedamage"
)

// blockedReader fails like the body of an HTTP response whose context ends.
type blockedReader struct {
	ctx context.Context
}

func (r blockedReader) Read([]byte) (int, error) {
	<-r.ctx.Done()
	return 0, context.Cause(r.ctx)
}

func TestDamageOfOneBlobDoesNotSpreadToConcurrentReads(t *testing.T) {
	b, volume := newTestBackup(t), newVolume(1, 1, 1)
	shared, damaged := b.addFile(1, "-shared"), b.addFile(1, "-damaged")
	b.addSnapshot(volume, 1, shared)
	b.addSnapshot(volume, 3, shared, damaged)
	b.addSegments(volume, Link{}, "ab", "cd")
	require.NoError(t, filedamage.FlipBit(filepath.Join(b.store.root, b.Files.getPath(damaged))))
	hasBlocked := false
	b.store.interceptGet = func(ctx context.Context, path string) (io.Reader, error) {
		if path != b.Files.getPath(shared) || hasBlocked {
			return nil, nil
		}
		hasBlocked = true
		return blockedReader{ctx}, nil
	}
	require.Equal(t, "bcd", b.readContent(b.findVerifiedChain(t.Context())))
}

func TestPageOfAProxyIsNotDamage(t *testing.T) {
	for name, failure := range map[string]error{"status 404": fs.ErrNotExist, "status 200": nil} {
		t.Run(name, func(t *testing.T) {
			b, volume := newTestBackup(t), newVolume(1, 1, 1)
			file := b.addFile(1, "-file")
			b.addSnapshot(volume, 1, file)
			last := b.addSegments(volume, Link{}, "ab", "cd")[1]
			for _, blobName := range []string{file, last.String()} {
				b.store.interceptGet = func(_ context.Context, path string) (io.Reader, error) {
					if filepath.Base(path) != blobName {
						return nil, nil
					}
					return strings.NewReader("<html>no backend</html>"), failure
				}
				_, err := b.findVerifiedChain(t.Context())
				scrubErr := newUnlimitedScrub(b.CellBackup, SnapshotName{}).Run(t.Context())
				require.Error(t, err)
				require.Error(t, scrubErr)
				require.NotErrorIs(t, errors.Join(err, scrubErr), ErrDamaged)
			}
			b.store.interceptGet = nil
			require.Equal(t, "bcd", b.readContent(b.findLastChain(t.Context())))
		})
	}
}

// corruptDownloads flips the same bit in the next downloadCount downloads of blobName, which stays intact.
func (s *testStore) corruptDownloads(blobName string, downloadCount int64) {
	var requestCount atomic.Int64
	s.interceptGet = func(_ context.Context, path string) (io.Reader, error) {
		if filepath.Base(path) != blobName || requestCount.Add(1) > downloadCount {
			return nil, nil
		}
		content, err := os.ReadFile(filepath.Join(s.root, path))
		if err == nil {
			content[len(content)-1] ^= 1
		}
		return bytes.NewReader(content), err
	}
}

func TestCorruptedDownloadOfASnapshotOrSegmentLosesNothing(t *testing.T) {
	b, volume := newTestBackup(t), newVolume(1, 1, 1)
	b.addSnapshot(volume, 1, b.addFile(1, "-file"))
	last := b.addSegments(volume, Link{}, "ab", "cd")[1]
	snapshots, err := b.ListSnapshots(t.Context())
	require.NoError(t, err)
	for _, blobName := range []string{snapshots[0].String(), last.String()} {
		b.store.corruptDownloads(blobName, 1)
		require.Equal(t, "bcd", b.readContent(b.findVerifiedChain(t.Context())))
	}
}

func TestCorruptedDownloadOfAFileIsNotDamage(t *testing.T) {
	b, volume := newTestBackup(t), newVolume(1, 1, 1)
	file := b.addFile(1, "-file")
	b.addSnapshot(volume, 1, file)
	b.addSegments(volume, Link{}, "ab", "cd")
	var requestCount atomic.Int64
	b.store.corruptDownloads(file, math.MaxInt64)
	corruptDownload := b.store.interceptGet
	b.store.interceptGet = func(ctx context.Context, path string) (io.Reader, error) {
		if filepath.Base(path) != file || requestCount.Add(1)%2 == 0 {
			return nil, nil
		}
		return corruptDownload(ctx, path)
	}
	_, err := b.findVerifiedChain(t.Context())
	require.ErrorContains(t, err, "two downloads differ")
	require.NotErrorIs(t, err, ErrDamaged)
	b.store.corruptDownloads(file, 1)
	require.Equal(t, "bcd", b.readContent(b.findVerifiedChain(t.Context())))
}

func TestUnreadableRegionDoesNotLeaveAnotherAsTheOnlyOne(t *testing.T) {
	root := t.TempDir()
	readableID, unreadableID := strings.Repeat("a", 26)+"-00000000", strings.Repeat("b", 26)+"-00000000"
	require.NoError(t, os.MkdirAll(filepath.Join(root, readableID, mapsDirectory, "map"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(root, "lost+found"), nil, 0o600))
	_, err := FindRegion(t.Context(), "file://"+root, "")
	require.NoError(t, err)

	// The listing of a regular file fails.
	require.NoError(t, os.WriteFile(filepath.Join(root, unreadableID), nil, 0o600))
	_, err = FindRegion(t.Context(), "file://"+root, "")
	require.ErrorContains(t, err, unreadableID)
	_, err = FindRegion(t.Context(), "file://"+root, readableID)
	require.NoError(t, err)
}
