// Package directio reads and durably appends to a file without the page cache. An
// append occupies no Go processor while the disk works.
//
// A goroutine in fdatasync keeps its processor until the runtime's monitor thread
// takes it away, which on a busy machine takes longer than the sync. A node with
// eight logs then runs its calls on half of its cores. See journal/raft-log.md.
package directio

import (
	"errors"
	"io"
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// blockSize satisfies the alignment that common disks require of offsets, sizes and memory.
	blockSize = 4 << 10
	// maxIdleBufferSize bounds the memory that a file keeps after a large write.
	maxIdleBufferSize = 256 << 10
)

// WriteFunc writes aligned blocks of a file that is open for direct I/O.
type WriteFunc func(file *os.File, data []byte, offset int64) error

// Interceptor is a wrapper of vfs.Default that injects its faults into direct writes too.
type Interceptor interface {
	InterceptDirectWrites(write WriteFunc) WriteFunc
}

// File appends from a given offset, over the existing content. One goroutine at a
// time may call Append, and only Close after an error. ReadAt is safe for concurrent use.
type File struct {
	Reader
	write WriteFunc
	// tail holds the content from tailOffset, which is aligned, to the end of the last append.
	tail       []byte
	tailOffset int64
}

// Open opens an existing file that has no unsynced writes. It fails if the system
// or the file system does not support direct, asynchronous I/O, and if fs is a
// wrapper whose faults direct I/O would bypass.
func Open(fs vfs.FS, path string, appendOffset int64) (*File, error) {
	write := writeDurably
	if interceptor, ok := fs.(Interceptor); ok {
		write = interceptor.InterceptDirectWrites(write)
	} else if fs != vfs.Default {
		return nil, errors.ErrUnsupported
	}
	file, err := openDirect(path)
	if err != nil {
		return nil, err
	}
	tailSize := int(appendOffset % blockSize)
	f := &File{
		Reader:     Reader{file},
		write:      write,
		tail:       allocateAligned(blockSize)[:tailSize],
		tailOffset: appendOffset - int64(tailSize),
	}
	// Reading a whole block, even for an empty tail, also tests the alignment.
	if count, err := file.ReadAt(f.tail[:blockSize], f.tailOffset); count < tailSize || count == 0 && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, file.Close())
	}
	return f, nil
}

// Append returns once data is durable. It fills the rest of the last block with zeros.
func (f *File) Append(data []byte) error {
	size, buffer := len(f.tail)+len(data), f.tail
	if size > cap(buffer) {
		buffer = append(allocateAligned(size)[:0], buffer...)
	}
	buffer = append(buffer, data...)[:alignUp(size)]
	clear(buffer[size:])
	if err := f.write(f.file, buffer, f.tailOffset); err != nil {
		return &os.PathError{Op: "write", Path: f.file.Name(), Err: err}
	}
	if cap(buffer) <= maxIdleBufferSize {
		f.tail = buffer
	}
	completeSize := size - size%blockSize
	f.tail, f.tailOffset = append(f.tail[:0], buffer[completeSize:size]...), f.tailOffset+int64(completeSize)
	return nil
}

func alignUp(size int) int { return (size + blockSize - 1) / blockSize * blockSize }

// allocateAligned returns at least size bytes, whose address, length and capacity are aligned.
func allocateAligned(size int) []byte {
	size = alignUp(size)
	buffer := make([]byte, size+blockSize)
	padding := blockSize - uintptr(unsafe.Pointer(&buffer[0]))%blockSize
	return buffer[padding:][:size:size]
}
