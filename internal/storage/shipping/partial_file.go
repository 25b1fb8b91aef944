package shipping

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	// PartialSuffix follows the path of an incomplete file.
	PartialSuffix = ".partial"

	// writebackSize is how much of a file a log's sync can queue behind.
	writebackSize = 1 << 20
	// maxWritebackPause keeps a disk stall from delaying a copy twice.
	maxWritebackPause = 100 * time.Millisecond
)

var errSyncFailed = errors.New("sync failed")

// WriteFile stores content at path as Fetch would.
func WriteFile(ctx context.Context, fs vfs.FS, path string, content []byte) error {
	if err := fs.RemoveAll(path + PartialSuffix); err != nil {
		return err
	}
	return completeFile(fs, path, func(output *partialFile) error {
		for data := range slices.Chunk(content, chunkSize) {
			if err := output.appendData(ctx, data); err != nil {
				return err
			}
		}
		return nil
	})
}

// completeFile lets write finish the partial file of path, and renames that to path.
func completeFile(fs vfs.FS, path string, write func(*partialFile) error) error {
	file, err := fs.OpenReadWrite(path+PartialSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = write(&partialFile{file: file})
	if err == nil {
		err = wrapSyncError(file.Sync())
	}
	if errors.Is(err, errSyncFailed) {
		// The page cache may hold data that no later sync writes.
		err = errors.Join(err, fs.Remove(path+PartialSuffix))
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return fs.Rename(path+PartialSuffix, path)
}

// partialFile appends to a file at the pace of its disk.
type partialFile struct {
	file vfs.File
	// checksum covers the first size bytes.
	size     int64
	checksum uint32
}

// keepContent continues after the stored bytes. It keeps fewer than completeSize,
// so that the checksum of a further chunk verifies them.
func (f *partialFile) keepContent(completeSize int64) error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	if info.Size() > completeSize {
		return fmt.Errorf("%w: it has %d bytes, expected at most %d", errChecksumMismatch, info.Size(), completeSize)
	}
	hash := crc32.New(checksumTable)
	f.size, err = io.Copy(hash, io.NewSectionReader(f.file, 0, max(completeSize-1, 0)))
	f.checksum = hash.Sum32()
	return err
}

func (f *partialFile) appendData(ctx context.Context, data []byte) error {
	offset := f.size
	f.size += int64(len(data))
	f.checksum = crc32.Update(f.checksum, checksumTable, data)
	if _, err := f.file.WriteAt(data, offset); err != nil {
		return err
	}
	if f.size/writebackSize == offset/writebackSize {
		return nil
	}
	startTime := time.Now()
	if err := f.waitForWriteback(); err != nil {
		return err
	}
	// The pause leaves a slow disk time for its logs, whatever the bandwidth limit.
	concurrent.Sleep(ctx, min(time.Since(startTime)/2, maxWritebackPause))
	return ctx.Err()
}

// waitForWriteback avoids the journal commit of a full sync. A partial sync waits
// only for the writes that an earlier one has started, so it takes two.
func (f *partialFile) waitForWriteback() error {
	isFullSync, err := f.file.SyncTo(f.size)
	if err == nil && !isFullSync {
		_, err = f.file.SyncTo(f.size)
	}
	return wrapSyncError(err)
}

func wrapSyncError(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", errSyncFailed, err)
	}
	return nil
}
