package witness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

// ledgerFile stores a ledger in two files that are overwritten in turn, so that
// a torn write leaves the previous content intact. Unlike a rename, an
// overwrite costs one sync and needs no free space.
//
// Each file holds big-endian 64-bit words: the record count, a ledgerHeader,
// the records, and a checksum of the preceding words. Since format version 2, the
// boot count, the boots and a second checksum follow.
type ledgerFile struct {
	slots [2]vfs.File
	// nextSlot is the index of the slot that does not hold the newest content.
	nextSlot int
}

type ledgerHeader struct {
	Sequence, DirectoryID, Generation uint64
}

type ledgerContent struct {
	ledgerHeader
	records []record
	boots   []Boot
}

const (
	wordSize        = 8
	headerWordCount = 4
	recordWordCount = 4
	bootWordCount   = 2
)

// openLedgerFile returns the newest valid content, or nil if there is none.
func openLedgerFile(fs vfs.FS, directory string) (_ *ledgerFile, newest *ledgerContent, err error) {
	file := &ledgerFile{}
	defer func() {
		if err != nil {
			err = errors.Join(err, file.close())
		}
	}()
	for i := range file.slots {
		slot, err := fs.OpenReadWrite(fs.PathJoin(directory, fmt.Sprintf("generation.%d", i)), vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, nil, err
		}
		file.slots[i] = slot
		encoded, err := io.ReadAll(slot)
		if err != nil {
			return nil, nil, err
		}
		if content := decodeLedger(encoded); content != nil && (newest == nil || content.Sequence > newest.Sequence) {
			newest, file.nextSlot = content, 1-i
		}
	}
	// A killed process may have left the newest content in the page cache only,
	// and the next write overwrites the other slot.
	if err := file.slots[1-file.nextSlot].SyncData(); err != nil {
		return nil, nil, err
	}
	return file, newest, atomicfile.SyncDirectory(fs, directory)
}

func (f *ledgerFile) write(content ledgerContent) error {
	slot := f.slots[f.nextSlot]
	if _, err := slot.WriteAt(content.encode(), 0); err != nil {
		return err
	}
	if err := slot.SyncData(); err != nil {
		return err
	}
	f.nextSlot = 1 - f.nextSlot
	return nil
}

func (f *ledgerFile) close() (err error) {
	for _, slot := range f.slots {
		if slot != nil {
			err = errors.Join(err, slot.Close())
		}
	}
	return err
}

func (c ledgerContent) encode() []byte {
	var encoded []byte
	appendWords := func(words ...uint64) {
		for _, word := range words {
			encoded = binary.BigEndian.AppendUint64(encoded, word)
		}
	}
	appendWords(uint64(len(c.records)), c.Sequence, c.DirectoryID, c.Generation)
	for _, r := range c.records {
		appendWords(r.DirectoryID, r.BootID, r.Generation, r.UpdateSequence)
	}
	appendWords(xxhash.Sum64(encoded))
	appendWords(uint64(len(c.boots)))
	for _, boot := range c.boots {
		appendWords(boot.ID, boot.StartGeneration)
	}
	appendWords(xxhash.Sum64(encoded))
	return encoded
}

// decodeLedger returns nil unless encoded starts with a complete, intact ledger.
func decodeLedger(encoded []byte) *ledgerContent {
	getWord := func(index int) uint64 {
		if len(encoded) < (index+1)*wordSize {
			return 0
		}
		return binary.BigEndian.Uint64(encoded[index*wordSize:])
	}
	isChecksum := func(index int) bool {
		return len(encoded) > index*wordSize && getWord(index) == xxhash.Sum64(encoded[:index*wordSize])
	}
	recordsEnd := headerWordCount + int(min(getWord(0), maxRecordCount))*recordWordCount
	if !isChecksum(recordsEnd) {
		return nil
	}
	content := &ledgerContent{ledgerHeader: ledgerHeader{getWord(1), getWord(2), getWord(3)}}
	for i := headerWordCount; i < recordsEnd; i += recordWordCount {
		content.records = append(content.records, record{getWord(i), getWord(i + 1), getWord(i + 2), getWord(i + 3)})
	}
	bootsStart := recordsEnd + 2
	if bootsEnd := bootsStart + int(min(getWord(bootsStart-1), maxBootCount))*bootWordCount; isChecksum(bootsEnd) {
		for i := bootsStart; i < bootsEnd; i += bootWordCount {
			content.boots = append(content.boots, Boot{getWord(i), getWord(i + 1)})
		}
	}
	return content
}
