package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
)

// The format of a segment file. Fixed-size integers are little-endian.
//
//	segment   = header block ‖ two slots ‖ record* ‖ stale bytes
//	header    = segmentHeader ‖ CRC-32C (4)
//	record    = salt (8) ‖ payload length (4) ‖ CRC-32C of length and payload (4) ‖ payload
//	payload   = operation* ‖ zeros ‖ optional parity block
//	operation = kind (1) ‖ four uvarints ‖ entry data
//
// The salt is drawn for each use of a file, so neither a record from an earlier
// use nor the content of an entry can pass for a record.
const (
	segmentMagic  = 0x676f6c7466617263 // "craftlog"
	formatVersion = 3
	// Before slotsVersion, the records directly follow the header's checksum.
	slotsVersion = 2
	// From parityVersion on, each write has a redundant block. See parity.go.
	parityVersion        = 3
	headerSize           = 9*8 + 4
	recordChecksumOffset = 12
	recordHeaderSize     = 16
)

// ErrNewerFormat reports a log that a later version of the program wrote.
var ErrNewerFormat = errors.New("log has a newer format")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// segmentHeader holds the log's state at the start of a segment, so that
// earlier segments can be deleted.
type segmentHeader struct {
	Magic, Version uint64
	Salt           uint64
	// PreviousSize is the offset at which the previous segment's records end.
	PreviousSize        uint64
	LastIndex, LastTerm uint64
	HardState           hardState
}

type hardState struct {
	Term, Vote, Commit uint64
}

func (h segmentHeader) getRecordsOffset() int64 {
	if h.Version < slotsVersion {
		return headerSize
	}
	return h.getSlotOffset(slotCount)
}

func (h segmentHeader) hasParity() bool { return h.Version >= parityVersion }

func (h segmentHeader) encode() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, h) // It has a fixed size.
	return binary.LittleEndian.AppendUint32(encoded, ComputeChecksum(encoded))
}

func decodeSegmentHeader(content []byte) (header segmentHeader, err error) {
	if len(content) < headerSize ||
		binary.LittleEndian.Uint32(content[headerSize-4:]) != ComputeChecksum(content[:headerSize-4]) {
		return header, fmt.Errorf("%w: segment header has a wrong checksum", kv.ErrCorruption)
	}
	if _, err := binary.Decode(content, binary.LittleEndian, &header); err != nil || header.Magic != segmentMagic {
		return header, fmt.Errorf(
			"%w: magic number is %#x, expected %#x",
			kv.ErrCorruption,
			header.Magic,
			uint64(segmentMagic),
		)
	}
	if header.Version > formatVersion {
		return header, fmt.Errorf("%w: version is %d, expected at most %d",
			ErrNewerFormat, header.Version, formatVersion)
	}
	return header, nil
}

// finishRecord fills in the header at the start of record.
func finishRecord(record []byte, salt uint64) {
	encodeRecordHeader(record, salt, uint32(len(record)-recordHeaderSize))
}

// encodeRecordHeader takes a record without its parity.
func encodeRecordHeader(record []byte, salt uint64, length uint32) {
	binary.LittleEndian.PutUint64(record, salt)
	binary.LittleEndian.PutUint32(record[8:], length)
	binary.LittleEndian.PutUint32(record[recordChecksumOffset:], computeRecordChecksum(record))
}

// computeRecordChecksum takes a record without its parity.
func computeRecordChecksum(record []byte) uint32 {
	return crc32.Update(ComputeChecksum(record[8:recordChecksumOffset]), castagnoli, record[recordHeaderSize:])
}

// decodeRecord returns the payload of the record at the start of data, if there is a valid one.
func decodeRecord(data []byte, salt uint64) (payload []byte, valid bool) {
	if len(data) < recordHeaderSize || binary.LittleEndian.Uint64(data) != salt {
		return nil, false
	}
	length := binary.LittleEndian.Uint32(data[8:])
	size := recordHeaderSize + int64(length&^hasParityFlag)
	checkedSize := size
	if length&hasParityFlag != 0 {
		checkedSize -= blockSize
	}
	if size > int64(len(data)) || checkedSize < recordHeaderSize {
		return nil, false
	}
	checksum := computeRecordChecksum(data[:checkedSize])
	return data[recordHeaderSize:size], binary.LittleEndian.Uint32(data[recordChecksumOffset:]) == checksum
}

func newInvalidRecordError(offset int64) error {
	return fmt.Errorf("%w: the synced record at offset %d is invalid", kv.ErrCorruption, offset)
}

// containsRecord reports whether a valid record starts anywhere in data.
func containsRecord(data []byte, salt uint64) bool {
	marker := binary.LittleEndian.AppendUint64(nil, salt)
	for {
		offset := bytes.Index(data, marker)
		if offset < 0 {
			return false
		}
		if _, valid := decodeRecord(data[offset:], salt); valid {
			return true
		}
		data = data[offset+1:]
	}
}

type operationKind byte

// The kinds of operation, with the meaning of their numbers.
const (
	operationPadding   operationKind = 0 // none; the rest of the payload has no operation
	operationEntry     operationKind = 1 // index, term, entry type
	operationHardState operationKind = 2 // term, vote, commit index
	operationReset     operationKind = 3 // index, term, 0
	// Only a data directory of format version 4 has this kind.
	operationJournalLink operationKind = 4 // stream ID, record number, 0
)

// operation is one change of the log. Its fourth number is the length of data.
type operation struct {
	kind    operationKind
	numbers [3]uint64
	data    []byte
}

func newEntryOperation(entry *raftpb.Entry) operation {
	return operation{operationEntry, [3]uint64{entry.GetIndex(), entry.GetTerm(), uint64(entry.GetType())}, entry.Data}
}

func (o operation) appendTo(payload []byte) []byte {
	payload = append(payload, byte(o.kind))
	for _, number := range o.numbers {
		payload = binary.AppendUvarint(payload, number)
	}
	return append(binary.AppendUvarint(payload, uint64(len(o.data))), o.data...)
}

// decodeOperation splits a payload that is not empty into its first operation and the rest.
func decodeOperation(payload []byte) (operation, []byte, error) {
	var numbers [4]uint64
	rest, isComplete := decodeUvarints(payload[1:], numbers[:])
	if !isComplete {
		return operation{}, nil, fmt.Errorf("%w: operation is incomplete", kv.ErrCorruption)
	}
	kind, length := operationKind(payload[0]), numbers[3]
	if kind < operationEntry || kind > operationJournalLink || length > uint64(len(rest)) {
		return operation{}, nil, fmt.Errorf(
			"%w: operation has kind %d and length %d, with %d bytes left",
			kv.ErrCorruption,
			kind,
			length,
			len(rest),
		)
	}
	return operation{kind, [3]uint64(numbers[:3]), rest[:length]}, rest[length:], nil
}

// decodeUvarints fills numbers from the start of data.
func decodeUvarints(data []byte, numbers []uint64) (rest []byte, isComplete bool) {
	for i := range numbers {
		number, size := binary.Uvarint(data)
		if size <= 0 {
			return nil, false
		}
		numbers[i], data = number, data[size:]
	}
	return data, true
}
