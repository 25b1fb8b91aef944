package apijson

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/runtime/protoiface"
)

// ExposeZeroEnums returns a read-only view of message whose encodings include the enum fields with the
// zero value. Unlike 0 or false, a caller cannot infer UNKNOWN or PENDING from an absent field.
func ExposeZeroEnums(message proto.Message) proto.Message {
	return zeroEnumView{message.ProtoReflect()}
}

type zeroEnumView struct{ protoreflect.Message }

func (v zeroEnumView) ProtoReflect() protoreflect.Message   { return v }
func (v zeroEnumView) Interface() protoreflect.ProtoMessage { return v }

// ProtoMethods disables the fast paths, which do not call Range.
func (zeroEnumView) ProtoMethods() *protoiface.Methods { return nil }

func (v zeroEnumView) Range(visit func(protoreflect.FieldDescriptor, protoreflect.Value) bool) {
	fields := v.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if !v.Has(field) && (field.Enum() == nil || field.IsList() || field.HasPresence()) {
			continue
		}
		value := v.Get(field)
		switch {
		case field.Message() == nil, field.IsMap():
		case field.IsList():
			value = protoreflect.ValueOfList(zeroEnumList{value.List()})
		default:
			value = protoreflect.ValueOfMessage(zeroEnumView{value.Message()})
		}
		if !visit(field, value) {
			return
		}
	}
}

type zeroEnumList struct{ protoreflect.List }

func (l zeroEnumList) Get(i int) protoreflect.Value {
	return protoreflect.ValueOfMessage(zeroEnumView{l.List.Get(i).Message()})
}
