package requestlimit

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// generatedRequest is decoded without a check for UTF-8. Its cell validates every string.
type generatedRequest interface {
	cellindexv1.RequestBody
	UnmarshalVT([]byte) error
}

// Decode counts and reserves the entries of a binary request, and then decodes it.
// The bytes must already be reserved. Its error is a *cellindexv1.Error.
func (r *Reservation) Decode(encoded []byte, request proto.Message) (err error) {
	counter := entryCounter{limit: r.budget.maxEntryCount}
	if rejection := counter.addMessage(request.ProtoReflect().Descriptor(), encoded); rejection != nil {
		return rejection
	}
	if err := r.Grow(0, counter.count); err != nil {
		return err
	}
	switch generated := request.(type) {
	case generatedRequest:
		err = generated.UnmarshalVT(encoded)
	case *cellindexv1.ImportSegment: // Its cell validates every string too.
		err = generated.UnmarshalVT(encoded)
	default:
		err = proto.Unmarshal(encoded, request)
	}
	if err != nil {
		return newInvalidArgument("decode %s: %v", proto.MessageName(request), err)
	}
	return nil
}

// maxUncountedCallSize exempts typical calls, which cannot expand much, from the count of their entries.
const maxUncountedCallSize = 1 << 10

// DecodeCall is call.UnmarshalVT, except that it rejects a request with too many
// entries. call then has every field but Request, so that it can be answered.
func DecodeCall(encoded []byte, call *callpb.Call) (rejection *cellindexv1.Error, err error) {
	if len(encoded) > maxUncountedCallSize {
		counter := entryCounter{limit: MaxIndexEntryCount}
		rejection = counter.addMessage(call.ProtoReflect().Descriptor(), encoded)
	}
	if rejection == nil {
		return nil, call.UnmarshalVT(encoded)
	}
	return rejection, decodeEnvelope(encoded, call, false)
}

// DecodeCallPrefix decodes the fields that precede Request in the start of a call, among them Id and Cell.
func DecodeCallPrefix(prefix []byte, call *callpb.Call) error {
	return decodeEnvelope(prefix, call, true)
}

func decodeEnvelope(encoded []byte, call *callpb.Call, isTruncated bool) (err error) {
	requestNumber := call.ProtoReflect().Descriptor().Fields().ByName("request").Number()
	for len(encoded) > 0 && err == nil {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 0 && isTruncated {
			return nil
		}
		if size < 0 {
			return protowire.ParseError(size)
		}
		if number != requestNumber {
			err = call.UnmarshalVT(encoded[:size])
		}
		encoded = encoded[size:]
	}
	return err
}

// entryCounter counts the nested messages and the entries of lists and maps. It allocates nothing.
type entryCounter struct {
	count, limit int
}

func (c *entryCounter) addMessage(message protoreflect.MessageDescriptor, encoded []byte) *cellindexv1.Error {
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		switch field := message.Fields().ByNumber(number); {
		case size < 0:
			return newInvalidArgument("decode %s: %v", message.FullName(), protowire.ParseError(size))
		case field == nil:
		case field.Kind() == protoreflect.StringKind && wireType != protowire.BytesType:
			// In a map entry, the generated decoder would take the value for a length and read past the entry.
			return newInvalidArgument("%s has wire type %d, expected a string", field.FullName(), wireType)
		case field.IsList() || field.Message() != nil:
			if rejection := c.addField(field, encoded[:size]); rejection != nil {
				return rejection
			}
		}
		encoded = encoded[size:]
	}
	return nil
}

// addField counts one well-formed occurrence of a list, map or message field.
func (c *entryCounter) addField(field protoreflect.FieldDescriptor, encoded []byte) *cellindexv1.Error {
	var content []byte
	if _, wireType, tagSize := protowire.ConsumeTag(encoded); wireType == protowire.BytesType {
		content, _ = protowire.ConsumeBytes(encoded[tagSize:])
	}
	switch field.Kind() {
	case protoreflect.MessageKind, protoreflect.StringKind, protoreflect.BytesKind:
		c.count++
	default:
		// Each byte of a packed list can become a number of 8 bytes.
		c.count += 1 + len(content)*8/entryCost
	}
	if c.count > c.limit {
		return newInvalidArgument("%s has too many entries: the request exceeds its limit of %d", field.Name(), c.limit)
	}
	if field.Message() == nil {
		return nil
	}
	return c.addMessage(field.Message(), content)
}
