// Package atomicfile replaces small files atomically and durably.
package atomicfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt reports a file whose checksum does not match its content.
var ErrCorrupt = errors.New("file is corrupt")

const checksumSize = 8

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
	return Write(fs, path, binary.BigEndian.AppendUint64(content[:len(content):len(content)], xxhash.Sum64(content)))
}

// ReadChecksummed returns the content that WriteChecksummed stored. The error
// matches os.ErrNotExist for a missing file and ErrCorrupt for a damaged one.
func ReadChecksummed(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stored, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	contentSize := len(stored) - checksumSize
	if contentSize < 0 {
		return nil, fmt.Errorf("read %s: %w: size is %d bytes, expected at least %d", path, ErrCorrupt, len(stored), checksumSize)
	}
	content := stored[:contentSize]
	if actual, expected := xxhash.Sum64(content), binary.BigEndian.Uint64(stored[contentSize:]); actual != expected {
		return nil, fmt.Errorf("read %s: %w: checksum is %#x, expected %#x", path, ErrCorrupt, actual, expected)
	}
	return content, nil
}
