// Package protostring makes messages that quote foreign error texts encodable.
package protostring

import (
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ReplaceInvalidUTF8 returns message if protobuf can encode it, and otherwise a copy whose
// string values have U+FFFD instead of each invalid byte sequence.
func ReplaceInvalidUTF8[M proto.Message](message M) M {
	if _, err := proto.Marshal(message); err == nil {
		return message
	}
	replaced := proto.CloneOf(message)
	// The function returns no error, so Range returns none.
	_ = protorange.Range(replaced.ProtoReflect(), func(path protopath.Values) error {
		last := path.Index(-1)
		text, isText := last.Value.Interface().(string)
		if !isText || utf8.ValidString(text) {
			return nil
		}
		valid := protoreflect.ValueOfString(strings.ToValidUTF8(text, string(utf8.RuneError)))
		switch parent := path.Index(-2).Value.Interface().(type) {
		case protoreflect.Message:
			parent.Set(last.Step.FieldDescriptor(), valid)
		case protoreflect.List:
			parent.Set(last.Step.ListIndex(), valid)
		case protoreflect.Map:
			parent.Set(last.Step.MapIndex(), valid)
		}
		return nil
	})
	return replaced
}
