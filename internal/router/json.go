package router

import (
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/vokara/cellindex/internal/router/apijson"
)

// jsonCodec is the connect.Codec for the content subtype that it names. Unlike
// Connect's own it rejects unknown fields, so that a misspelled precondition
// cannot turn into an unconditional write.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (c jsonCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (jsonCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return apijson.Append(buffer, message.(proto.Message))
}

func (jsonCodec) Unmarshal(encoded []byte, message any) error {
	return protojson.Unmarshal(encoded, message.(proto.Message))
}
