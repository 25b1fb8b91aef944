package router

import (
	"google.golang.org/protobuf/proto"
)

// responseCodec is the connect.Codec for the content subtype name.
type responseCodec struct {
	name          string
	appendMessage func([]byte, proto.Message) ([]byte, error)
}

func (c responseCodec) Name() string { return c.name }

func (c responseCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (c responseCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return c.appendMessage(buffer, message.(proto.Message))
}

// Unmarshal gets an empty body, because decodeBody has consumed the real one.
func (responseCodec) Unmarshal([]byte, any) error { return nil }
