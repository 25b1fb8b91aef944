package apijson

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Unmarshal is protojson.Unmarshal, but rejects Base64 that no encoder produces. protojson ignores
// line breaks and the unused bits of the last character, so "vol-12" and "vol-13" are one location to it.
func Unmarshal(encoded []byte, message proto.Message) error {
	if generated, isGenerated := message.(interface{ UnmarshalVT([]byte) error }); isGenerated {
		if transcoded, isSupported := transcode(encoded, message.ProtoReflect().Descriptor()); isSupported {
			proto.Reset(message)
			return generated.UnmarshalVT(transcoded)
		}
	}
	return unmarshalByReflection(encoded, message)
}

func unmarshalByReflection(encoded []byte, message proto.Message) error {
	if err := protojson.Unmarshal(encoded, message); err != nil {
		return err
	}
	_, err := checkObject(encoded[bytes.IndexByte(encoded, '{')+1:], message.ProtoReflect().Descriptor().Fields())
	return err
}

// checkObject skips from the opening to the closing brace of a valid object, and checks the
// values of its bytes fields. fields is nil for a map.
func checkObject(text []byte, fields protoreflect.FieldDescriptors) (remainder []byte, err error) {
	// name is the string before the last colon, and quoted the last string.
	var name, quoted []byte
	for err == nil && len(text) > 0 {
		switch text[0] {
		case '"':
			quoted, text = cutString(text)
			if isValue := bytes.TrimLeft(text, " \t\r\n")[0] != ':'; isValue {
				err = checkString(findField(fields, name), quoted)
			}
		case ':':
			name, text = quoted, text[1:]
		case '{':
			var nested protoreflect.FieldDescriptors
			if field := findField(fields, name); field != nil && !field.IsMap() {
				nested = field.Message().Fields()
			}
			text, err = checkObject(text[1:], nested)
		case '}':
			return text[1:], nil
		default:
			text = text[1:]
		}
	}
	return text, err
}

// cutString splits text after the closing quote of the string that it begins with.
func cutString(text []byte) (quoted, remainder []byte) {
	end := 1
	for ; text[end] != '"'; end++ {
		if text[end] == '\\' {
			end++
		}
	}
	return text[:end+1], text[end+1:]
}

func unquote(quoted []byte) (text string) {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return string(quoted[1 : len(quoted)-1])
	}
	_ = json.Unmarshal(quoted, &text) // protojson has accepted it.
	return text
}

func findField(fields protoreflect.FieldDescriptors, quotedName []byte) protoreflect.FieldDescriptor {
	if fields == nil {
		return nil
	}
	name := unquote(quotedName)
	if field := fields.ByJSONName(name); field != nil {
		return field
	}
	return fields.ByTextName(name)
}

func checkString(field protoreflect.FieldDescriptor, quoted []byte) error {
	if field == nil || field.Kind() != protoreflect.BytesKind {
		return nil
	}
	text, encoding := unquote(quoted), base64.RawStdEncoding
	if strings.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	unpadded := strings.TrimRight(text, "=")
	if decoded, _ := encoding.DecodeString(unpadded); encoding.EncodeToString(decoded) == unpadded {
		return nil
	}
	return fmt.Errorf("%s is %.128q, expected canonical Base64; that of this text is %.172q",
		field.JSONName(), text, base64.StdEncoding.EncodeToString([]byte(text)))
}
