package blob

import (
	"bytes"
	"context"
	"io"

	"golang.org/x/time/rate"
)

// Content is the source of a blob. A store may read it more than once, to checksum it and to retry.
type Content struct {
	Source io.ReaderAt
	Size   int64
	// Limiter, unless it is nil, limits the bytes per second that are sent.
	Limiter *rate.Limiter
}

// NewContent returns data as a Content without a Limiter.
func NewContent(data []byte) Content {
	return Content{Source: bytes.NewReader(data), Size: int64(len(data))}
}

func (c Content) newReader() io.ReadSeeker { return io.NewSectionReader(c.Source, 0, c.Size) }

func (c Content) newLimitedReader(ctx context.Context) io.ReadSeeker {
	if c.Limiter == nil {
		return c.newReader()
	}
	return limitedReader{c.newReader(), ctx, c.Limiter}
}

type limitedReader struct {
	io.ReadSeeker
	ctx     context.Context
	limiter *rate.Limiter
}

func (r limitedReader) Read(buffer []byte) (int, error) {
	size, err := r.ReadSeeker.Read(buffer[:min(len(buffer), r.limiter.Burst())])
	if err := r.limiter.WaitN(r.ctx, size); err != nil {
		return 0, err
	}
	return size, err
}
