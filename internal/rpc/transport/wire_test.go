package transport

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// reencodeRecords decodes records until the first error and encodes them again.
func reencodeRecords(reader *recordReader) (encoded []byte) {
	for reader.fill() == nil {
		for {
			kind, payload, err := reader.next()
			if err != nil {
				return encoded
			}
			if kind == 0 {
				break
			}
			encoded = appendRecord(encoded, kind, string(payload))
		}
	}
	return encoded
}

func FuzzRecordReader(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, recordPing, ""), recordMessage, strings.Repeat("x", 3*minReadBufferSize)))
	f.Add(appendRecordHeader(nil, recordMessage, MaxMessageSize))
	f.Add(appendRecordHeader(nil, recordMessage, MaxMessageSize+1))
	f.Fuzz(func(t *testing.T, suffix []byte) {
		validRecord := appendRecord(nil, recordMessage, "first")
		input := append(bytes.Clone(validRecord), suffix...)
		var outputs [][]byte
		for _, source := range []io.Reader{bytes.NewReader(input), iotest.OneByteReader(bytes.NewReader(input))} {
			reader := &recordReader{source: source}
			outputs = append(outputs, reencodeRecords(reader))
			require.LessOrEqual(t, len(reader.buffer), max(2*len(input), minReadBufferSize))
		}
		require.Equal(t, outputs[0], outputs[1])
		require.True(t, bytes.HasPrefix(outputs[0], validRecord))
		require.True(t, bytes.HasPrefix(input, outputs[0]))
	})
}
