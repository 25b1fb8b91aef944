package apijson

import (
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// writer appends the fields of an open JSON object. As in protobuf JSON, a
// field with the zero value is omitted, unless it is an enum.
type writer []byte

func (w *writer) writeName(name string) {
	buffer := *w
	if buffer[len(buffer)-1] != '{' {
		buffer = append(buffer, ',')
	}
	*w = append(append(append(buffer, '"'), name...), '"', ':')
}

func (w *writer) writeString(name, value string) {
	if value != "" {
		w.writeName(name)
		w.writeQuoted(value)
	}
}

func (w *writer) writeInt64(name string, value int64) {
	if value != 0 {
		w.writeName(name)
		*w = append(strconv.AppendInt(append(*w, '"'), value, 10), '"')
	}
}

func (w *writer) writeUint64(name string, value uint64) {
	if value != 0 {
		w.writeString(name, strconv.FormatUint(value, 10))
	}
}

func (w *writer) writeBool(name string, value bool) {
	if value {
		w.writeName(name)
		*w = append(*w, "true"...)
	}
}

func (w *writer) writeInt32(name string, value int32) {
	if value != 0 {
		w.writeName(name)
		*w = strconv.AppendInt(*w, int64(value), 10)
	}
}

// writeEnum writes a value that only a newer node knows as a number.
func (w *writer) writeEnum(name string, value int32, valueNames map[int32]string) {
	if valueNames[value] == "" {
		w.writeInt32(name, value)
	} else {
		w.writeString(name, valueNames[value])
	}
}

func (w *writer) writeBytes(name string, value []byte) {
	if len(value) > 0 {
		w.writeName(name)
		*w = append(base64.StdEncoding.AppendEncode(append(*w, '"'), value), '"')
	}
}

func (w *writer) writeMap(name string, entries map[string]string) {
	if len(entries) == 0 {
		return
	}
	w.writeName(name)
	separator := byte('{')
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		*w, separator = append(*w, separator), ','
		w.writeQuoted(key)
		*w = append(*w, ':')
		w.writeQuoted(entries[key])
	}
	*w = append(*w, '}')
}

func writeMessage[T any](w *writer, name string, message *T, writeFields func(*T)) {
	if message != nil {
		w.writeName(name)
		writeInBraces(w, message, writeFields)
	}
}

func writeMessages[T any](w *writer, name string, messages []*T, writeFields func(*T)) {
	writeArray(w, name, messages, func(message *T) { writeInBraces(w, message, writeFields) })
}

func writeInBraces[T any](w *writer, message *T, writeFields func(*T)) {
	*w = append(*w, '{')
	writeFields(message)
	*w = append(*w, '}')
}

func writeArray[T any](w *writer, name string, elements []T, writeElement func(T)) {
	if len(elements) == 0 {
		return
	}
	w.writeName(name)
	separator := byte('[')
	for _, element := range elements {
		*w, separator = append(*w, separator), ','
		writeElement(element)
	}
	*w = append(*w, ']')
}

// writeQuoted requires valid UTF-8, which the index enforces for every stored string.
func (w *writer) writeQuoted(value string) {
	buffer, copiedSize := append(*w, '"'), 0
	for i := range len(value) {
		if character := value[i]; character < ' ' || character == '"' || character == '\\' {
			buffer = appendEscaped(append(buffer, value[copiedSize:i]...), character)
			copiedSize = i + 1
		}
	}
	*w = append(append(buffer, value[copiedSize:]...), '"')
}

func appendEscaped(buffer []byte, character byte) []byte {
	if index := strings.IndexByte("\b\f\n\r\t", character); index >= 0 {
		return append(buffer, '\\', "bfnrt"[index])
	}
	if character < ' ' {
		return fmt.Appendf(buffer, `\u%04x`, character)
	}
	return append(buffer, '\\', character)
}
