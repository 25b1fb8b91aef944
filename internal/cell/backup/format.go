package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/klauspost/compress/s2"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// A stored message is magic ‖ format version (1) ‖ S2-compressed protobuf ‖ CRC-32C of all that (4).
// All format versions have that encoding, and differ in the protocol version of the state.
const (
	magic      = "cellindex-backup"
	headerSize = len(magic) + 1
)

var (
	checksumTable    = crc32.MakeTable(crc32.Castagnoli)
	errUnknownFormat = errors.New("a later release wrote it")
)

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func selectFormatVersion(stored message) byte {
	if versioned, hasVersion := stored.(interface{ GetProtocolVersion() uint32 }); hasVersion {
		return peerpb.FindStoredFormats(versioned.GetProtocolVersion()).Backup
	}
	return peerpb.FindStoredFormats(peerpb.MinCellProtocol).Backup
}

func encodeMessage(stored message) ([]byte, error) {
	payload, err := stored.MarshalVT()
	if err != nil {
		return nil, err
	}
	encoded := make([]byte, headerSize+s2.MaxEncodedLen(len(payload))+crc32.Size)
	encoded[copy(encoded, magic)] = selectFormatVersion(stored)
	encoded = encoded[:headerSize+len(s2.Encode(encoded[headerSize:], payload))]
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable)), nil
}

func decodeMessage(encoded []byte, stored message) error {
	end := len(encoded) - crc32.Size
	if end < headerSize || string(encoded[:len(magic)]) != magic {
		return fmt.Errorf("its %d bytes do not start with %q", len(encoded), magic)
	}
	actual, expected := crc32.Checksum(encoded[:end], checksumTable), binary.BigEndian.Uint32(encoded[end:])
	if actual != expected {
		return fmt.Errorf("checksum is %#x, expected %#x", actual, expected)
	}
	version, maxVersion := encoded[len(magic)], peerpb.FindStoredFormats(peerpb.CurrentProtocol).Backup
	if version == 0 || version > maxVersion {
		return fmt.Errorf("format version is %d, expected 1 to %d: %w", version, maxVersion, errUnknownFormat)
	}
	payload, err := s2.Decode(nil, encoded[headerSize:end])
	if err != nil {
		return err
	}
	return stored.UnmarshalVT(payload)
}
