package raftlog

import (
	"encoding/binary"
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/directio"
)

// A power loss can destroy the whole block that is being written, so no write may
// touch the only copy of a synced record. Each block of a segment's records is
// therefore written once, when it is full. Until then its records are the segment's
// tail, and each sync writes the whole tail to one of two slots, in turn.
//
// A slot holds one record, whose payload is the tail's offset (8) and the tail. From parityVersion
// on, it has two blocks with that content.
const (
	blockSize      = directio.BlockSize
	slotCount      = 2
	slotHeaderSize = recordHeaderSize + 8
	maxTailSize    = blockSize - slotHeaderSize
)

func (h segmentHeader) getSlotSize() int64 {
	if h.hasParity() {
		return 2 * blockSize
	}
	return blockSize
}

func (h segmentHeader) getSlotOffset(slot int) int64 { return blockSize + int64(slot)*h.getSlotSize() }

// appendSlot appends the content of a slot to an empty buffer.
func (h segmentHeader) appendSlot(buffer []byte, tailOffset int64, tail []byte) []byte {
	buffer = append(buffer, make([]byte, recordHeaderSize)...)
	buffer = append(binary.LittleEndian.AppendUint64(buffer, uint64(tailOffset)), tail...)
	finishRecord(buffer, h.Salt)
	if !h.hasParity() {
		return buffer
	}
	size := len(buffer)
	return append(append(buffer, make([]byte, blockSize-size)...), buffer[:size]...)
}

// restoredSlot describes the valid slot whose records end last.
type restoredSlot struct {
	index int
	end   uint64
	// validSize is the size of its blocks that have those records.
	validSize int64
	// hasInvalidBlock concerns all slots.
	hasInvalidBlock bool
}

// restoreTail copies the records of the valid slots to their offsets in the content of a segment.
func restoreTail(content []byte, header segmentHeader) (_ []byte, last restoredSlot, _ error) {
	if header.Version < slotsVersion {
		return content, last, nil
	}
	// A crash damages at most the slot that was being written.
	err := fmt.Errorf("%w: no tail slot is valid", kv.ErrCorruption)
	slotsEnd := header.getRecordsOffset()
	for position := int64(blockSize); position < slotsEnd && int64(len(content)) >= slotsEnd; position += blockSize {
		payload, valid := decodeRecord(content[position:][:blockSize], header.Salt)
		if !valid || len(payload) < 8 {
			last.hasInvalidBlock = true
			continue
		}
		if offset, tail := binary.LittleEndian.Uint64(payload), payload[8:]; offset <= uint64(len(content)) {
			copiedSize := copy(content[offset:], tail)
			content, err = append(content, tail[copiedSize:]...), nil
			slot, end := int((position-blockSize)/header.getSlotSize()), offset+uint64(len(tail))
			if end > last.end {
				last.index, last.end, last.validSize = slot, end, 0
			}
			if slot == last.index && end == last.end {
				last.validSize += blockSize
			}
		}
	}
	return content, last, err
}

// recordWrite makes a record durable by writing the concatenation of parts at offset.
type recordWrite struct {
	offset int64
	parts  [2][]byte
	// tail is that of the segment after the write.
	tail []byte
}

// prepareWrite returns the write that adds l.record to the end of active. It pads
// l.record to the end of its block unless another record of its size would fit in the tail.
func (l *Log) prepareWrite(active *segment) recordWrite {
	salt, tailOffset := active.header.Salt, active.getTailOffset()
	if len(active.tail)+2*len(l.record) <= maxTailSize {
		finishRecord(l.record, salt)
		tail := active.tail
		if tail == nil {
			tail = make([]byte, 0, maxTailSize)
		}
		tail = append(tail, l.record...)
		active.lastSlot = (active.lastSlot + 1) % slotCount
		l.slot = active.header.appendSlot(l.slot[:0], tailOffset, tail)
		return recordWrite{offset: active.header.getSlotOffset(active.lastSlot), parts: [2][]byte{l.slot}, tail: tail}
	}
	size := len(active.tail) + len(l.record)
	if active.header.hasParity() {
		// At least one byte of padding separates the operations from the trailer.
		l.record = append(l.record, make([]byte, directio.AlignUp(size+1+trailerSize)+blockSize-size)...)
		finishRecordWithParity(active.tail, l.record, salt)
	} else {
		l.record = append(l.record, make([]byte, directio.AlignUp(size)-size)...)
		finishRecord(l.record, salt)
	}
	return recordWrite{offset: tailOffset, parts: [2][]byte{active.tail, l.record}}
}

// copyPartialBlock returns the bytes after the last complete block of content, and does not retain content.
func copyPartialBlock(content []byte) []byte {
	return append([]byte(nil), content[len(content)/blockSize*blockSize:]...)
}
