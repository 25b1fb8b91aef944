// Package scrubio reads files for a scrub: in large blocks, under a rate limit, and
// where possible without the page cache, which would hide damage on the disk until
// the next reboot and evict the pages that calls need.
package scrubio

import (
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/storage/directio"
)

const readSize = 256 << 10

// File is open for reading. It is not safe for concurrent use.
type File struct {
	ctx     context.Context
	limiter *rate.Limiter
	info    vfs.FileInfo
	source  interface {
		io.ReaderAt
		io.Closer
	}
	// buffer holds the content from bufferOffset, which is a multiple of readSize.
	buffer       []byte
	bufferOffset int64
}

// Open opens a file whose reads fail once ctx has ended. It uses direct I/O only
// with vfs.Default, because the faults of a wrapper must not be bypassed.
func Open(ctx context.Context, fs vfs.FS, path string, limiter *rate.Limiter) (_ *File, err error) {
	f := &File{ctx: ctx, limiter: limiter}
	if f.info, err = fs.Stat(path); err != nil {
		return nil, err
	}
	if fs == vfs.Default {
		if f.source, err = directio.OpenReader(path); err == nil {
			return f, nil
		}
	}
	if f.source, err = fs.Open(path); err != nil {
		return nil, err
	}
	return f, nil
}

// ReadAt implements io.ReaderAt for the size that the file had when it was opened.
func (f *File) ReadAt(destination []byte, offset int64) (count int, err error) {
	for count < len(destination) {
		position := offset + int64(count)
		if position >= f.info.Size() {
			return count, io.EOF
		}
		if err := f.fillBuffer(position - position%readSize); err != nil {
			return count, err
		}
		count += copy(destination[count:], f.buffer[position%readSize:])
	}
	return count, nil
}

func (f *File) fillBuffer(offset int64) error {
	if len(f.buffer) > 0 && f.bufferOffset == offset {
		return nil
	}
	size := int(min(readSize, f.info.Size()-offset))
	if err := WaitForBudget(f.ctx, f.limiter, size); err != nil {
		return err
	}
	f.buffer = f.buffer[:0]
	if cap(f.buffer) < size {
		f.buffer = make([]byte, 0, size)
	}
	if count, err := f.source.ReadAt(f.buffer[:size], offset); count < size {
		return err
	}
	f.buffer, f.bufferOffset = f.buffer[:size], offset
	return nil
}

// Stat describes the file as it was when it was opened.
func (f *File) Stat() (vfs.FileInfo, error) { return f.info, nil }

// Close closes the file.
func (f *File) Close() error { return f.source.Close() }

// WaitForBudget waits until limiter allows size bytes, or its burst if that is
// less. A nil limiter allows everything.
func WaitForBudget(ctx context.Context, limiter *rate.Limiter, size int) error {
	if limiter == nil {
		return ctx.Err()
	}
	return limiter.WaitN(ctx, min(size, limiter.Burst()))
}
