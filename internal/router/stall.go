package router

import (
	"io"
	"net/http"
	"os"
	"time"

	"github.com/vokara/cellindex/internal/rpc/requestlimit"
)

// A failure to set a deadline is ignored here: the connection is closed, so its next read or write fails.

// timedBody extends the server's ReadTimeout for as long as a request body keeps arriving.
type timedBody struct {
	io.ReadCloser
	controller *http.ResponseController
	// stepSize counts the bytes since the latest extension.
	stepSize int
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if b.stepSize += size; err == nil && b.stepSize >= requestlimit.StepSize {
		b.stepSize = 0
		_ = b.controller.SetReadDeadline(time.Now().Add(requestlimit.StepTimeout))
	}
	if os.IsTimeout(err) {
		err = requestlimit.NewStallError()
	}
	return size, err
}

// timedWriter requires the same minimum rate of a caller that reads a reply.
type timedWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
}

func (w timedWriter) Write(content []byte) (writtenSize int, err error) {
	for writtenSize < len(content) && err == nil {
		_ = w.controller.SetWriteDeadline(time.Now().Add(requestlimit.StepTimeout))
		var size int
		size, err = w.ResponseWriter.Write(content[writtenSize:min(writtenSize+requestlimit.StepSize, len(content))])
		writtenSize += size
	}
	return writtenSize, err
}
