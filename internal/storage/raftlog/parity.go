package raftlog

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
)

// An invalid last record can be a torn write, which must be discarded, or a synced one that the disk has
// damaged since. Each write therefore has one redundant block: a slot has two copies, and a write of whole
// blocks ends with their parity.
//
// Invariant: Open keeps a last record of which only one block is damaged or missing, and writes it again
// before it counts as synced. It may keep a torn record, unless an earlier Open has discarded that.
//
// Invariant: no write goes to a segment that has enough of a discarded record to complete it. The next write begins
// with the same journaled operations, so it could supply the missing bytes. It cannot supply the record's header, nor
// the trailer, without which the parity restores no header. Both have the salt.

// trailerSize is that of the salt and a random number, which precede the parity.
const trailerSize = 16

// hasParityFlag is set in the length of a record whose last block is the parity. The checksum excludes that block.
const hasParityFlag = 1 << 31

type block [blockSize]byte

// xorBlocks adds each block of data to b.
func (b *block) xorBlocks(data []byte) {
	for chunk := range slices.Chunk(data, blockSize) {
		subtle.XORBytes(b[:], b[:], chunk)
	}
}

// newParityMask returns the XOR of all blocks of an intact write. Without it, a parity could contain valid records.
func newParityMask(salt uint64) (mask block) {
	random := rand.NewPCG(salt, 0)
	for offset := 0; offset < blockSize; offset += 8 {
		binary.LittleEndian.PutUint64(mask[offset:], random.Uint64())
	}
	return mask
}

// finishRecordWithParity is finishRecord for a record that follows tail, and ends with room for the
// trailer and the parity.
func finishRecordWithParity(tail, record []byte, salt uint64) {
	parityOffset := len(record) - blockSize
	binary.LittleEndian.PutUint64(record[parityOffset-trailerSize:], salt)
	binary.LittleEndian.PutUint64(record[parityOffset-8:], rand.Uint64())
	encodeRecordHeader(record[:parityOffset], salt, uint32(len(record)-recordHeaderSize)|hasParityFlag)
	parity, firstSize := newParityMask(salt), blockSize-len(tail)
	parity.xorBlocks(tail)
	subtle.XORBytes(parity[len(tail):], parity[len(tail):], record[:firstSize])
	parity.xorBlocks(record[firstSize:parityOffset])
	copy(record[parityOffset:], parity[:])
}

// computeSyndrome returns zeros for the blocks of an intact write, and otherwise the error of its damaged block.
func computeSyndrome(blocks []byte, salt uint64) block {
	syndrome := newParityMask(salt)
	syndrome.xorBlocks(blocks)
	return syndrome
}

// hasTornRecord reports whether content has the header or the trailer of a record that starts at offset.
func hasTornRecord(content []byte, offset int64, salt uint64) bool {
	encodedSalt := binary.LittleEndian.AppendUint64(nil, salt)
	if bytes.Contains(content[offset:], encodedSalt) {
		return true
	}
	// The parity of a single block is a masked copy of it.
	next := content[min(offset-offset%blockSize+blockSize, int64(len(content))):]
	unmasked := computeSyndrome(next[:min(len(next), blockSize)], salt)
	return bytes.Contains(unmasked[:], encodedSalt)
}

// repairRecord changes one block of content if that makes the record at offset valid.
func repairRecord(content []byte, offset int64, salt uint64) (isRepaired bool) {
	start := offset % blockSize
	blocks := content[offset-start:]
	if len(blocks) < 2*blockSize || start > maxTailSize {
		return false
	}
	// The length is unknown while the first block may be damaged, so each end is tried.
	syndrome := computeSyndrome(blocks[:blockSize], salt)
	for end := 2 * blockSize; end <= len(blocks); end += blockSize {
		syndrome.xorBlocks(blocks[end-blockSize : end])
		var expected, repaired [recordChecksumOffset]byte
		binary.LittleEndian.PutUint64(expected[:], salt)
		binary.LittleEndian.PutUint32(expected[8:], uint32(end-int(start)-recordHeaderSize)|hasParityFlag)
		subtle.XORBytes(repaired[:], blocks[start:][:recordChecksumOffset], syndrome[start:])
		record := blocks[start:end]
		hasHeader := [recordChecksumOffset]byte(record) == expected
		if repaired == expected && applyError(record, record[:blockSize-start], syndrome[start:], salt) {
			return true
		}
		if hasHeader {
			damaged := findDamagedBlock(record, &syndrome)
			return damaged != nil && applyError(record, damaged, syndrome[:], salt)
		}
	}
	return false
}

// applyError adds syndrome to damaged, which is a part of record, unless the record stays invalid.
func applyError(record, damaged, syndrome []byte, salt uint64) (isValid bool) {
	subtle.XORBytes(damaged, damaged, syndrome)
	if _, isValid = decodeRecord(record, salt); !isValid {
		subtle.XORBytes(damaged, damaged, syndrome)
	}
	return isValid
}

// findDamagedBlock returns the block after the first in which syndrome explains the wrong checksum of record, or nil.
// A CRC is linear, so that takes one pass instead of one for each block.
func findDamagedBlock(record []byte, syndrome *block) []byte {
	record = record[:len(record)-blockSize]
	difference := binary.LittleEndian.Uint32(record[recordChecksumOffset:]) ^ computeRecordChecksum(record)
	extendChecksum := func(checksum uint32, next *block) uint32 { return ^crc32.Update(^checksum, castagnoli, next[:]) }
	effect, zeros := extendChecksum(0, syndrome), new(block)
	for end := len(record); end > blockSize; end -= blockSize {
		if effect == difference {
			return record[end-blockSize : end]
		}
		effect = extendChecksum(effect, zeros)
	}
	return nil
}
