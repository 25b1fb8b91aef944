package apijson

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// maxMapSize bounds the search for a duplicate key, and maxDepth the recursion.
	maxMapSize = 64
	maxDepth   = 8
	// lengthSize is the fixed size of a length, which is known only after the content.
	lengthSize = 4
)

// transcoder converts the JSON that ordinary encoders produce to the binary format, whose generated decoder
// needs no reflection. Each method reports false for anything else, valid or not, which is left to protojson.
type transcoder struct {
	input, output []byte
	depth         int
}

// fieldTables holds the fieldTable of each protoreflect.MessageDescriptor.
var fieldTables sync.Map

// fieldTable has the fields that a transcoder supports, under both of their names.
type fieldTable map[string]protoreflect.FieldDescriptor

func getFieldTable(message protoreflect.MessageDescriptor) fieldTable {
	if table, found := fieldTables.Load(message); found {
		return table.(fieldTable)
	}
	table := make(fieldTable)
	for i := range min(message.Fields().Len(), 64) { // readMessage has a bit for each.
		field := message.Fields().Get(i)
		isInOneof := field.ContainingOneof() != nil && !field.ContainingOneof().IsSynthetic()
		hasOwnSyntax := field.Message() != nil && field.Message().ParentFile().Package() == "google.protobuf"
		if !isInOneof && !hasOwnSyntax {
			table[field.JSONName()], table[field.TextName()] = field, field
		}
	}
	fieldTables.Store(message, table)
	return table
}

// transcode returns the binary encoding of a JSON object.
func transcode(encoded []byte, message protoreflect.MessageDescriptor) (_ []byte, isSupported bool) {
	t := transcoder{input: encoded, output: make([]byte, 0, len(encoded))}
	isSupported = len(encoded) < 1<<(7*lengthSize-4) && t.readMessage(message)
	t.skipSpace()
	return t.output, isSupported && len(t.input) == 0
}

func (t *transcoder) skipSpace() {
	for len(t.input) > 0 && (t.input[0] == ' ' || t.input[0] == '\n' || t.input[0] == '\t' || t.input[0] == '\r') {
		t.input = t.input[1:]
	}
}

func (t *transcoder) readToken(token string) (isFound bool) {
	t.skipSpace()
	t.input, isFound = bytes.CutPrefix(t.input, []byte(token))
	return isFound
}

// readSequence calls readElement for each element between two brackets.
func (t *transcoder) readSequence(opening, closing string, readElement func() bool) bool {
	if !t.readToken(opening) {
		return false
	}
	for isFirst := true; !t.readToken(closing); isFirst = false {
		if !isFirst && !t.readToken(",") || !readElement() {
			return false
		}
	}
	return true
}

// readString supports the escapes of a quote and of both slashes.
func (t *transcoder) readString() (text []byte, isSupported bool) {
	if !t.readToken(`"`) {
		return nil, false
	}
	var unescaped []byte
	for i, start := 0, 0; i < len(t.input) && t.input[i] >= ' '; i++ {
		switch t.input[i] {
		case '"':
			if text = t.input[start:i]; start > 0 {
				text = append(unescaped, text...)
			}
			t.input = t.input[i+1:]
			return text, utf8.Valid(text)
		case '\\':
			unescaped = append(unescaped, t.input[start:i]...)
			if i++; i == len(t.input) || t.input[i] != '"' && t.input[i] != '\\' && t.input[i] != '/' {
				return nil, false
			}
			start = i
		}
	}
	return nil, false
}

func (t *transcoder) readMessage(message protoreflect.MessageDescriptor) bool {
	fields := getFieldTable(message)
	var seenFields uint64
	t.depth++
	defer func() { t.depth-- }()
	return t.depth <= maxDepth && t.readSequence("{", "}", func() bool {
		name, isSupported := t.readString()
		field := fields[string(name)]
		if !isSupported || field == nil || seenFields&(1<<field.Index()) != 0 || !t.readToken(":") {
			return false
		}
		seenFields |= 1 << field.Index()
		switch {
		case field.IsMap():
			return t.readMap(field)
		case field.IsList():
			return t.readSequence("[", "]", func() bool { return t.readValue(field) })
		}
		return t.readValue(field)
	})
}

func (t *transcoder) readMap(field protoreflect.FieldDescriptor) bool {
	var keys [][]byte
	return field.MapKey().Kind() == protoreflect.StringKind && t.readSequence("{", "}", func() bool {
		key, isSupported := t.readString()
		isDuplicate := slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(key, other) })
		keys = append(keys, key)
		return isSupported && !isDuplicate && len(keys) <= maxMapSize && t.readToken(":") &&
			t.writeDelimited(field, func() bool {
				t.writeTag(field.MapKey(), protowire.BytesType)
				t.output = protowire.AppendBytes(t.output, key)
				return t.readValue(field.MapValue())
			})
	})
}

func (t *transcoder) writeTag(field protoreflect.FieldDescriptor, wireType protowire.Type) {
	t.output = protowire.AppendTag(t.output, field.Number(), wireType)
}

func (t *transcoder) writeVarint(field protoreflect.FieldDescriptor, value uint64) {
	t.writeTag(field, protowire.VarintType)
	t.output = protowire.AppendVarint(t.output, value)
}

// writeDelimited precedes the output of writeContent with the tag of field and a padded length.
func (t *transcoder) writeDelimited(field protoreflect.FieldDescriptor, writeContent func() bool) bool {
	t.writeTag(field, protowire.BytesType)
	t.output = append(t.output, 0x80, 0x80, 0x80, 0)
	start := len(t.output)
	isSupported := writeContent()
	for i := range lengthSize {
		t.output[start-lengthSize+i] |= byte((len(t.output)-start)>>(7*i)) & 0x7f
	}
	return isSupported
}

var strictBase64 = base64.StdEncoding.Strict()

func (t *transcoder) readValue(field protoreflect.FieldDescriptor) bool {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return t.writeDelimited(field, func() bool { return t.readMessage(field.Message()) })
	case protoreflect.StringKind:
		text, isSupported := t.readString()
		t.writeTag(field, protowire.BytesType)
		t.output = protowire.AppendBytes(t.output, text)
		return isSupported
	case protoreflect.BytesKind:
		text, isSupported := t.readString()
		return isSupported && t.writeDelimited(field, func() bool {
			var err error
			t.output, err = strictBase64.AppendDecode(t.output, text)
			return err == nil
		})
	case protoreflect.BoolKind:
		isTrue := t.readToken("true")
		t.writeVarint(field, protowire.EncodeBool(isTrue))
		return isTrue || t.readToken("false")
	case protoreflect.EnumKind:
		name, isSupported := t.readString()
		value := field.Enum().Values().ByName(protoreflect.Name(name))
		if value != nil {
			t.writeVarint(field, uint64(value.Number()))
		}
		return isSupported && value != nil
	case protoreflect.Int32Kind, protoreflect.Uint32Kind:
		value, isSupported := t.readNumber(31)
		t.writeVarint(field, value)
		return isSupported
	case protoreflect.Int64Kind, protoreflect.Uint64Kind:
		value, isSupported := t.readNumber(63)
		t.writeVarint(field, value)
		return isSupported
	case protoreflect.Fixed64Kind:
		value, isSupported := t.readNumber(64)
		t.writeTag(field, protowire.Fixed64Type)
		t.output = binary.LittleEndian.AppendUint64(t.output, value)
		return isSupported
	default:
		return false
	}
}

// readNumber supports decimal digits for up to bitCount bits, with or without quotes.
func (t *transcoder) readNumber(bitCount int) (_ uint64, isSupported bool) {
	isQuoted := t.readToken(`"`)
	digitCount := 0
	for digitCount < len(t.input) && t.input[digitCount]-'0' <= 9 {
		digitCount++
	}
	digits := t.input[:digitCount]
	value, err := strconv.ParseUint(string(digits), 10, bitCount)
	t.input, isSupported = t.input[digitCount:], true
	if isQuoted {
		t.input, isSupported = bytes.CutPrefix(t.input, []byte(`"`))
	}
	return value, isSupported && err == nil && (digits[0] != '0' || digitCount == 1)
}
