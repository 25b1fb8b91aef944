package directio

import (
	"errors"
	"io"
	"os"
)

// Reader reads a file without the page cache. It is safe for concurrent use.
type Reader struct{ file *os.File }

// OpenReader fails if the system or the file system does not support direct I/O.
func OpenReader(path string) (*Reader, error) {
	file, err := openForReading(path)
	if err != nil {
		return nil, err
	}
	if err := checkAlignment(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Reader{file}, nil
}

// checkAlignment reads a block, because only I/O reports that the disk needs a larger alignment.
func checkAlignment(file *os.File) error {
	if count, err := file.ReadAt(allocateAligned(BlockSize), 0); count == 0 && !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// ReadAt implements io.ReaderAt.
func (r *Reader) ReadAt(destination []byte, offset int64) (int, error) {
	skippedSize := int(offset % BlockSize)
	buffer := allocateAligned(skippedSize + len(destination))
	count, err := r.file.ReadAt(buffer, offset-int64(skippedSize))
	count = copy(destination, buffer[skippedSize:max(count, skippedSize)])
	if count < len(destination) {
		return count, err
	}
	return count, nil
}

// Close closes the file.
func (r *Reader) Close() error { return r.file.Close() }
