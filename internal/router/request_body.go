package router

import (
	"cmp"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"strings"

	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/router/apijson"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
)

const (
	// maxJSONSize fits the largest valid request with every byte escaped.
	maxJSONSize = 16 << 20
	// maxJSONValueCount allows for entries that are objects with two fields, as parts are.
	maxJSONValueCount = 3 * requestlimit.MaxIndexEntryCount
	// maxDiscardedSize is how much of a refused body is read, because many HTTP
	// clients look at the reply only after they have sent everything.
	maxDiscardedSize = 64 << 20
)

func newInvalidArgument(format string, arguments ...any) *cellindexv1.Error {
	return cellindexv1.Errorf(cellindexv1.Error_INVALID_ARGUMENT, format, arguments...)
}

func getMediaType(request *http.Request) string {
	mediaType, _, _ := strings.Cut(request.Header.Get("Content-Type"), ";")
	return strings.ToLower(strings.TrimSpace(mediaType))
}

// decodeBody reads a JSON or binary body into message. It stops at the first limit
// that the decompressed body exceeds. Unlike Connect it rejects unknown JSON fields,
// so that a misspelled precondition cannot turn into an unconditional write.
func decodeBody(request *http.Request, reservation *requestlimit.Reservation, message proto.Message) error {
	body := limitedBody{reservation: reservation, maxSize: requestlimit.MaxIndexRequestSize}
	decode := reservation.Decode
	if getMediaType(request) == jsonMediaType {
		body.maxSize, body.values, decode = maxJSONSize, new(jsonValueCounter), apijson.Unmarshal
	}
	encoded, err := body.readAll(request)
	if err == nil {
		err = decode(encoded, message)
	}
	if _, isAPIError := errors.AsType[*cellindexv1.Error](err); err != nil && !isAPIError {
		return newInvalidArgument("decode the request body: %v", err)
	}
	return err
}

// limitedBody checks and reserves the bytes of a body as they are read.
type limitedBody struct {
	source        io.Reader
	reservation   *requestlimit.Reservation
	size, maxSize int
	// values is nil unless the body is JSON.
	values *jsonValueCounter
}

func (b *limitedBody) readAll(request *http.Request) (_ []byte, err error) {
	switch encoding := request.Header.Get("Content-Encoding"); encoding {
	case "", "identity":
		b.source, err = request.Body, b.checkSize(request.ContentLength)
	case "gzip":
		b.source, err = gzip.NewReader(request.Body)
	default:
		err = cellindexv1.Errorf(cellindexv1.Error_NOT_IMPLEMENTED, "Content-Encoding is %q, expected gzip", encoding)
	}
	if err != nil {
		return nil, err
	}
	return io.ReadAll(b)
}

func (b *limitedBody) Read(buffer []byte) (int, error) {
	size, readErr := b.source.Read(buffer)
	b.size += size
	addedValueCount := 0
	if b.values != nil {
		addedValueCount = b.values.addText(buffer[:size])
		if b.values.count > maxJSONValueCount {
			return 0, newInvalidArgument(
				"the request has too many entries, expected at most %d JSON values", maxJSONValueCount)
		}
	}
	return size, cmp.Or(b.checkSize(int64(b.size)), b.reservation.Grow(size, addedValueCount/2), readErr)
}

func (b *limitedBody) checkSize(size int64) error {
	if size > int64(b.maxSize) {
		return newInvalidArgument("the request has at least %d bytes, expected at most %d", size, b.maxSize)
	}
	return nil
}

// jsonValueCounter counts the values inside the objects and arrays of a JSON text, in
// which an entry that is a message makes at least two. It leaves the syntax to the decoder.
type jsonValueCounter struct {
	count                 int
	isInString, isEscaped bool
}

func (c *jsonValueCounter) addText(text []byte) (addedCount int) {
	for _, character := range text {
		switch {
		case c.isEscaped:
			c.isEscaped = false
		case character == '"':
			c.isInString = !c.isInString
		case c.isInString:
			c.isEscaped = character == '\\'
		case character == '{' || character == '[' || character == ',':
			addedCount++
		}
	}
	c.count += addedCount
	return addedCount
}
