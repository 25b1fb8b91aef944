// Package directio reads and durably writes a file without the page cache. A write
// through a Queue occupies no thread while the disk works. See journal/raft-log.md.
package directio

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// BlockSize satisfies the alignment that common disks require of offsets, sizes and memory.
	BlockSize = 4 << 10
	// maxIdleBufferSize bounds the memory that a file keeps after a large write.
	maxIdleBufferSize = 256 << 10
)

// WriteFunc writes aligned blocks of a file that is open for direct I/O.
type WriteFunc func(file *os.File, data []byte, offset int64) error

// Interceptor is a wrapper of vfs.Default that injects its faults into direct writes too.
type Interceptor interface {
	InterceptDirectWrites(write WriteFunc) WriteFunc
}

// File is open for direct I/O. It allows one write at a time. ReadAt is safe for concurrent use.
type File struct {
	Reader
	write         WriteFunc
	isIntercepted bool
	// buffer is aligned, and reused by all writes that fit in it.
	buffer []byte
}

// Open opens an existing file that has no unsynced writes. It fails if the system
// or the file system does not support direct I/O, and if fs is a
// wrapper whose faults direct I/O would bypass.
func Open(fs vfs.FS, path string) (*File, error) {
	write := writeDurably
	interceptor, isIntercepted := fs.(Interceptor)
	if isIntercepted {
		write = interceptor.InterceptDirectWrites(write)
	} else if fs != vfs.Default {
		return nil, errors.ErrUnsupported
	}
	file, err := openDirect(path)
	if err != nil {
		return nil, err
	}
	if err := checkAlignment(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{Reader: Reader{file}, write: write, isIntercepted: isIntercepted}, nil
}

// WriteBlocks writes the concatenation of parts at offset, which must be a multiple of
// BlockSize, and returns once it is durable. It fills the rest of the last block with zeros.
func (f *File) WriteBlocks(offset int64, parts ...[]byte) error {
	return f.write(f.file, f.fillBuffer(parts), offset)
}

// MaxZeroWriteSize is the largest size for WriteZeros.
const MaxZeroWriteSize = 512 << 10

// getZeros returns aligned memory that nothing changes.
var getZeros = sync.OnceValue(func() []byte { return allocateAligned(MaxZeroWriteSize) })

// WriteZeros is WriteBlocks for size zeros. It neither allocates nor copies.
func (f *File) WriteZeros(offset int64, size int) error {
	return f.write(f.file, getZeros()[:AlignUp(size)], offset)
}

func writeDurably(file *os.File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	return err
}

// fillBuffer returns the concatenation of parts as aligned blocks, which are valid until the next call.
func (f *File) fillBuffer(parts [][]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	buffer := f.buffer[:0]
	if size > cap(buffer) {
		buffer = allocateAligned(size)[:0]
	}
	if cap(buffer) <= maxIdleBufferSize {
		f.buffer = buffer
	}
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	buffer = buffer[:AlignUp(size)]
	clear(buffer[size:])
	return buffer
}

// AlignUp rounds size up to a multiple of BlockSize.
func AlignUp(size int) int { return (size + BlockSize - 1) / BlockSize * BlockSize }

// allocateAligned returns at least size bytes, whose address, length and capacity are aligned.
func allocateAligned(size int) []byte {
	size = AlignUp(size)
	buffer := make([]byte, size+BlockSize)
	padding := BlockSize - uintptr(unsafe.Pointer(&buffer[0]))%BlockSize
	return buffer[padding:][:size:size]
}
