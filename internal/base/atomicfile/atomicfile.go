// Package atomicfile replaces small files atomically and durably.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/kv"
)

// Write replaces the file at path. After a crash the file has its old or its
// new content, and after Write returns it has the new one. Writes to one path
// must not run concurrently.
func Write(fs vfs.FS, path string, content []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A vfs.File may modify the buffer that it is given.
	_, err = file.Write(append([]byte(nil), content...))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// WriteChecksummed is Write with a trailing checksum, for ReadChecksummed.
func WriteChecksummed(fs vfs.FS, path string, content []byte) error {
	return Write(fs, path, kv.AppendChecksum(content))
}

// ReadChecksummed returns the content that WriteChecksummed stored. The error
// matches os.ErrNotExist for a missing file and kv.ErrCorruption for a damaged or unreadable one.
func ReadChecksummed(fs vfs.FS, path string) ([]byte, error) {
	stored, err := readFile(fs, path)
	if IsUnreadable(err) {
		return nil, fmt.Errorf("read %s: %w: %w", path, kv.ErrCorruption, err)
	}
	if err != nil {
		return nil, err
	}
	content, err := kv.VerifyChecksum(stored)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// IsUnreadable reports whether err shows a bad sector or damaged metadata of the file system.
// A lack of permissions or of resources says nothing about a file.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EUCLEAN) || errors.Is(err, syscall.EBADMSG)
}

// SpareSuffix names the replacement of an unreadable file. A damaged inode cannot be deleted or renamed over.
const SpareSuffix = ".spare"

// UsePathOrSpare calls use with path, and then with the path of its spare if the error is IsUnreadable.
func UsePathOrSpare(path string, use func(path string) error) error {
	if err := use(path); !IsUnreadable(err) {
		return err
	}
	return use(path + SpareSuffix)
}

// ChecksummedFile binds ReadChecksummed and WriteChecksummed to one file.
type ChecksummedFile struct {
	FS   vfs.FS
	Path string
}

// ReadContent calls ReadChecksummed.
func (f ChecksummedFile) ReadContent() ([]byte, error) { return ReadChecksummed(f.FS, f.Path) }

// WriteContent calls WriteChecksummed.
func (f ChecksummedFile) WriteContent(content []byte) error {
	return WriteChecksummed(f.FS, f.Path, content)
}
