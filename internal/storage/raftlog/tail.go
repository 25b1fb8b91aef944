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
// A slot holds one record, whose payload is the tail's offset (8) and the tail.
const (
	blockSize      = directio.BlockSize
	slotCount      = 2
	slotHeaderSize = recordHeaderSize + 8
	maxTailSize    = blockSize - slotHeaderSize
	// recordsOffset follows the block of the header and those of the slots.
	recordsOffset = (1 + slotCount) * blockSize
)

func getSlotOffset(slot int) int64 { return int64(1+slot) * blockSize }

// appendSlot appends the content of a slot to an empty buffer.
func appendSlot(buffer []byte, salt uint64, tailOffset int64, tail []byte) []byte {
	buffer = append(buffer, make([]byte, recordHeaderSize)...)
	buffer = append(binary.LittleEndian.AppendUint64(buffer, uint64(tailOffset)), tail...)
	finishRecord(buffer, salt)
	return buffer
}

// restoreTail copies the records of the valid slots to their offsets in the content of a segment.
// lastSlot is the valid slot whose records end last.
func restoreTail(content []byte, header segmentHeader) (_ []byte, lastSlot int, _ error) {
	if header.Version < slotsVersion {
		return content, 0, nil
	}
	// A crash damages at most the slot that was being written.
	err := fmt.Errorf("%w: no tail slot is valid", kv.ErrCorruption)
	var lastEnd uint64
	for slot := 0; slot < slotCount && len(content) >= recordsOffset; slot++ {
		payload, valid := decodeRecord(content[getSlotOffset(slot):][:blockSize], header.Salt)
		if !valid || len(payload) < 8 {
			continue
		}
		if offset, tail := binary.LittleEndian.Uint64(payload), payload[8:]; offset <= uint64(len(content)) {
			copiedSize := copy(content[offset:], tail)
			content, err = append(content, tail[copiedSize:]...), nil
			if end := offset + uint64(len(tail)); end > lastEnd {
				lastSlot, lastEnd = slot, end
			}
		}
	}
	return content, lastSlot, err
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
		l.slot = appendSlot(l.slot[:0], salt, tailOffset, tail)
		return recordWrite{offset: getSlotOffset(active.lastSlot), parts: [2][]byte{l.slot}, tail: tail}
	}
	size := len(active.tail) + len(l.record)
	l.record = append(l.record, make([]byte, directio.AlignUp(size)-size)...)
	finishRecord(l.record, salt)
	return recordWrite{offset: tailOffset, parts: [2][]byte{active.tail, l.record}}
}

// copyPartialBlock returns the bytes after the last complete block of content, and does not retain content.
func copyPartialBlock(content []byte) []byte {
	return append([]byte(nil), content[len(content)/blockSize*blockSize:]...)
}
