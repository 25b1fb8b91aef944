package backup

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// testStore counts its reads and the entries that it lists, and syncs nothing.
type testStore struct {
	blob.Store
	root                      string
	listedCount, requestCount atomic.Int64
	// interceptGet, unless it is nil or returns two nils, replaces the response.
	interceptGet func(ctx context.Context, path string) (io.Reader, error)
}

func (s *testStore) Put(_ context.Context, path string, content blob.Content) error {
	data, path := make([]byte, content.Size), filepath.Join(s.root, path)
	_, _ = content.Source.ReadAt(data, 0)
	_ = os.MkdirAll(filepath.Dir(path), 0o700)
	return os.WriteFile(path, data, 0o600)
}

func (s *testStore) List(ctx context.Context, directory, startAfter string) ([]blob.Entry, error) {
	page, err := s.Store.List(ctx, directory, startAfter)
	s.listedCount.Add(int64(len(page)))
	s.requestCount.Add(1)
	return page, err
}

func (s *testStore) ListTree(ctx context.Context, directory, startAfter string) ([]blob.Entry, error) {
	s.requestCount.Add(1)
	return s.Store.ListTree(ctx, directory, startAfter)
}

func (s *testStore) Get(ctx context.Context, path string) (io.ReadCloser, error) {
	s.requestCount.Add(1)
	if s.interceptGet != nil {
		if content, err := s.interceptGet(ctx, path); content != nil || err != nil {
			return io.NopCloser(content), err
		}
	}
	return s.Store.Get(ctx, path)
}

// testBackup holds entries whose time is their index.
type testBackup struct {
	CellBackup
	t     *testing.T
	store *testStore
}

func newTestBackup(t *testing.T) testBackup {
	store := &testStore{root: t.TempDir()}
	var err error
	store.Store, err = blob.Open("file://" + store.root)
	require.NoError(t, err)
	return testBackup{(&Region{Root: newRootDirectory(store)}).OpenCell(1), t, store}
}

func newVolume(firstIndex, term, nonce uint64) VolumeName {
	return VolumeName{Position{1, firstIndex}, WriterID{term, nonce}}
}

// addSegment stores one entry for each byte of content.
func (b testBackup) addSegment(volume VolumeName, previous Link, content string) SegmentName {
	next := NewSegment(volume, previous)
	for _, value := range []byte(content) {
		next.AddEntry(kv.Batch{value})
	}
	next.Name.Time = WallTime(next.Name.Index)
	require.NoError(b.t, next.WriteEntries(b.t.Context(), b.CellBackup))
	return next.Name
}

func (b testBackup) addSegments(volume VolumeName, previous Link, contents ...string) (names []SegmentName) {
	for _, content := range contents {
		names = append(names, b.addSegment(volume, previous, content))
		previous = names[len(names)-1].GetEnd()
	}
	return names
}

func (b testBackup) addSnapshot(volume VolumeName, index uint64, blobs ...string) SnapshotName {
	stored := &peerpb.BackupSnapshot{}
	for _, name := range blobs {
		file := &peerpb.BackupSnapshot_File{Blob: name, Size: int64(len(name)), Checksum: xxhash.Sum64String(name)}
		stored.Files = append(stored.Files, file)
	}
	name := SnapshotName{Position: Position{1, index}, Time: WallTime(index), Volume: volume}
	require.NoError(b.t, b.Snapshots.WriteMessage(b.t.Context(), name.String(), stored))
	if volume.Writer != Layout1Writer {
		b.addMark(Mark{Position: Position{1, 0}})
	}
	return name
}

func (b testBackup) addMark(name Mark) {
	require.NoError(b.t, b.Marks.WriteEmptyBlob(b.t.Context(), name.String()))
}

// addFile stores a file whose content is its name.
func (b testBackup) addFile(term uint64, suffix string) string {
	name := Position{1, term}.String() + suffix
	require.NoError(b.t, b.Files.WriteBlob(b.t.Context(), name, blob.NewContent([]byte(name))))
	return name
}

func (b testBackup) getSegmentPath(name SegmentName) string {
	return filepath.Join(b.store.root, b.openVolume(name.Volume).getPath(name.String()))
}

func (b testBackup) readContent(found Chain, err error) (content string) {
	require.NoError(b.t, err)
	require.NoError(b.t, found.ScanEntries(b.t.Context(), func(_ Position, effects kv.Batch) error {
		content += string(effects)
		return nil
	}))
	return content
}

func (b testBackup) listNames(d Directory) (names []string) {
	entries, err := d.listEntries(b.t.Context(), "")
	require.NoError(b.t, err)
	for _, entry := range entries {
		names = append(names, entry.Name)
	}
	return names
}

func newWindow(window time.Duration) *cellindexv1.RetentionSettings {
	return &cellindexv1.RetentionSettings{RestoreWindow: durationpb.New(window)}
}

func TestClockThatJumpsAheadExpiresNoPartOfTheWindow(t *testing.T) {
	var snapshots []SnapshotName
	for _, step := range []struct{ hour, expectedFirstHour time.Duration }{
		{1, 1}, {2, 1}, {3, 1}, {4, 1}, {5, 1}, {6, 2}, {1000, 3}, {6, 2}, {7, 3},
	} {
		snapshots = append(snapshots, SnapshotName{Time: WallTime(step.hour * time.Hour)})
		actual := listKeptSnapshots(snapshots, newWindow(2*time.Hour), 0)[0].Time
		require.EqualValues(t, step.expectedFirstHour*time.Hour, actual)
	}
}

func TestExpiryKeepsTheWindowAndTheUploadsOfALaterLeader(t *testing.T) {
	b, layout1, first, second := newTestBackup(t), newVolume(1, 0, 0), newVolume(2, 4, 1), newVolume(3, 5, 1)
	shared, unpublished := b.addFile(4, "-shared"), b.addFile(6, "-unpublished")
	b.addFile(5, "-abandoned")
	b.addSnapshot(layout1, 0, shared, b.addFile(4, "-expired"))
	oldestKept := b.addSnapshot(second, 4, shared)
	for index := range uint64(3) {
		b.addSnapshot(second, 5+index)
	}
	end := b.addSegment(first, b.addSegment(layout1, Link{}, "a").GetEnd(), "b").GetEnd()
	kept := b.addSegments(second, end, "c", "defg")[1]
	require.NoError(t, b.DeleteExpired(t.Context(), newWindow(1), Position{1, 5}, SnapshotAge{}))

	require.Equal(t, "efg", b.readContent(b.FollowLog(t.Context(), oldestKept)))
	require.Equal(t, []string{shared, unpublished}, b.listNames(b.Files))
	require.Empty(t, b.listNames(b.layout1Log))
	require.Equal(t, []string{second.String()}, b.listNames(b.volumes))
	require.Equal(t, []string{kept.String()}, b.listNames(b.openVolume(second)))
}

func TestOldRestoresAndExpiryDoNotListTheLaterLog(t *testing.T) {
	for name, writer := range map[string]WriterID{"layout 1": Layout1Writer, "layout 2": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			b, volume, end := newTestBackup(t), VolumeName{}, Link{}
			for end.Index < 5*blob.PageSize {
				if end.Index%MaxVolumeSegmentCount == 0 {
					volume = VolumeName{Position{1, end.Index + 1}, writer}
					b.addSnapshot(volume, end.Index+10)
				}
				end = b.addSegment(volume, end, "a").GetEnd()
			}
			require.Len(t, b.readContent(b.FindChain(t.Context(), 20)), 11)
			require.Less(t, b.store.listedCount.Swap(0), int64(2*blob.PageSize))
			require.NoError(t, b.DeleteExpired(t.Context(), newWindow(time.Hour), Position{1, 1}, SnapshotAge{}))
			require.Less(t, b.store.listedCount.Load(), int64(2*blob.PageSize))

			snapshots, err := b.ListSnapshots(t.Context())
			require.NoError(t, err)
			whole, err := b.FollowLog(t.Context(), snapshots[0])
			require.NoError(t, err)
			require.Equal(t, end.Index, whole.LastIndex)
		})
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	encoded := append([]byte(magic), 5)
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
	require.ErrorContains(t, decodeMessage(encoded, &peerpb.BackupSegment{}), "format version is 5, expected 1 to 4")
}
