package changecursor

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protowire"
)

// A segment has both its boundaries in full. Clients therefore replace the segments of a cursor with many long
// boundaries by one element: compressedType, and their DEFLATE stream. Cells neither receive nor write one.
const (
	compressedType = 3
	// minCompressedKeySize spares every other cursor the time of compression.
	minCompressedKeySize = 256 << 10
)

func (c Cursor) encodeCompactly() []byte {
	encoded, keySize := c.Encode(), 0
	for _, segment := range c {
		keySize += len(segment.Span.StartKey) + len(segment.Span.EndKey)
	}
	if keySize < minCompressedKeySize {
		return encoded
	}
	// None of these calls fails with a valid level and a bytes.Buffer.
	body := bytes.NewBuffer([]byte{compressedType})
	writer, _ := flate.NewWriter(body, flate.BestSpeed)
	_, _ = writer.Write(encoded)
	_ = writer.Close()
	return protowire.AppendBytes(nil, body.Bytes())
}

// decompress replaces each compressed element of encoded by its segments. It leaves other damage to Parse.
func decompress(encoded []byte) ([]byte, error) {
	expanded := bytes.NewBuffer(make([]byte, 0, min(len(encoded), maxUncompressedSize)))
	for len(encoded) > 0 && expanded.Len() <= maxUncompressedSize {
		body, size := protowire.ConsumeBytes(encoded)
		if size < 0 {
			size = len(encoded)
		}
		if len(body) == 0 || body[0] != compressedType {
			expanded.Write(encoded[:size])
		} else {
			segments := io.LimitReader(flate.NewReader(bytes.NewReader(body[1:])), maxUncompressedSize+1)
			if _, err := expanded.ReadFrom(segments); err != nil {
				return nil, fmt.Errorf("cursor is damaged, expected a next_cursor or change_cursor: %w", err)
			}
		}
		encoded = encoded[size:]
	}
	if expanded.Len() > maxUncompressedSize {
		return nil, fmt.Errorf("cursor has over %d bytes without compression; read ranges of keys separately",
			maxUncompressedSize)
	}
	return expanded.Bytes(), nil
}
