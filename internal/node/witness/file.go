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
// boots and the log marks follow, each after its count, and then a second checksum.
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
	// logMarks is nil if the second checksum is absent or invalid.
	logMarks []LogMark
	// markTerms is nil, or has the term of each of logMarks. It follows them, with a third checksum.
	markTerms []uint64
}

// isPreferredTo prefers content with log marks. A later one without them is torn or damaged after its first checksum.
func (c ledgerContent) isPreferredTo(other *ledgerContent) bool {
	if hasMarks := c.logMarks != nil; hasMarks != (other.logMarks != nil) {
		return hasMarks
	}
	return c.Sequence > other.Sequence
}

// openLedgerFile returns the newest valid content, or nil if there is none.
func openLedgerFile(fs vfs.FS, directory, name string) (_ *ledgerFile, newest *ledgerContent, err error) {
	file := &ledgerFile{}
	defer func() {
		if err != nil {
			err = errors.Join(err, file.close())
		}
	}()
	var readErr error
	for i := range file.slots {
		path := fs.PathJoin(directory, fmt.Sprintf("%s.%d", name, i))
		content, err := file.openSlot(fs, i, path)
		if atomicfile.IsUnreadable(err) {
			readErr = err
			content, err = file.openSlot(fs, i, path+atomicfile.SpareSuffix)
		} else if _, statErr := fs.Stat(path + atomicfile.SpareSuffix); err == nil && statErr == nil {
			content, err = file.openNewerSlot(fs, i, path, content)
		}
		if err != nil {
			return nil, nil, err
		}
		if content != nil && (newest == nil || content.isPreferredTo(newest)) {
			newest, file.nextSlot = content, 1-i
		}
	}
	// The error can be temporary, and a new ledger would make every replica suspect.
	if newest == nil && readErr != nil {
		return nil, nil, readErr
	}
	// A killed process may have left the newest content in the page cache only,
	// and the next write overwrites the other slot.
	if err := file.slots[1-file.nextSlot].SyncData(); err != nil {
		return nil, nil, err
	}
	return file, newest, atomicfile.SyncDirectory(fs, directory)
}

// openSlot makes the file at path the slot with this index. It returns nil for invalid content.
func (f *ledgerFile) openSlot(fs vfs.FS, index int, path string) (*ledgerContent, error) {
	slot, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if previous := f.slots[index]; previous != nil {
		_ = previous.Close() // It was only read.
	}
	f.slots[index] = slot
	encoded, err := io.ReadAll(slot)
	return decodeLedger(encoded), err
}

// openNewerSlot is openSlot for the newer of the file at path, which has original, and its spare.
func (f *ledgerFile) openNewerSlot(fs vfs.FS, index int, path string, original *ledgerContent) (*ledgerContent, error) {
	spare, err := f.openSlot(fs, index, path+atomicfile.SpareSuffix)
	if err == nil && spare != nil && (original == nil || spare.isPreferredTo(original)) {
		return spare, nil
	}
	return f.openSlot(fs, index, path)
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
	encoded := appendValues(nil, uint64(len(c.records)))
	encoded = appendValues(appendValues(encoded, c.ledgerHeader), c.records...)
	encoded = appendValues(encoded, xxhash.Sum64(encoded), uint64(len(c.boots)))
	encoded = appendValues(appendValues(encoded, c.boots...), uint64(len(c.logMarks)))
	encoded = appendValues(encoded, c.logMarks...)
	if c.markTerms != nil {
		encoded = appendValues(appendValues(encoded, xxhash.Sum64(encoded)), c.markTerms...)
	}
	return appendValues(encoded, xxhash.Sum64(encoded))
}

// ledgerValue consists of 64-bit words.
type ledgerValue interface {
	uint64 | ledgerHeader | record | Boot | LogMark
}

func appendValues[T ledgerValue](encoded []byte, values ...T) []byte {
	encoded, _ = binary.Append(encoded, binary.BigEndian, values) // They have a fixed size.
	return encoded
}

// ledgerDecoder yields zeros or nothing past the end of its input, and then fails the checksum.
type ledgerDecoder struct {
	encoded []byte
	offset  int
}

func readValue[T ledgerValue](d *ledgerDecoder) (value T) {
	_, _ = binary.Decode(d.encoded[d.offset:], binary.BigEndian, &value)
	d.offset = min(d.offset+binary.Size(value), len(d.encoded))
	return value
}

func readValues[T ledgerValue](d *ledgerDecoder, count uint64) (values []T) {
	for ; count > 0 && d.offset < len(d.encoded); count-- {
		values = append(values, readValue[T](d))
	}
	return values
}

func (d *ledgerDecoder) readChecksum() (isValid bool) {
	expected := xxhash.Sum64(d.encoded[:d.offset])
	return readValue[uint64](d) == expected
}

// decodeLedger returns nil unless encoded starts with a complete, intact ledger.
func decodeLedger(encoded []byte) *ledgerContent {
	d := &ledgerDecoder{encoded: encoded}
	recordCount := readValue[uint64](d)
	content := &ledgerContent{ledgerHeader: readValue[ledgerHeader](d)}
	content.records = readValues[record](d, recordCount)
	isValid := d.readChecksum()
	if !isValid {
		return nil
	}
	boots := readValues[Boot](d, readValue[uint64](d))
	logMarks := readValues[LogMark](d, readValue[uint64](d))
	isVersion2 := d.readChecksum()
	if isVersion2 {
		content.boots, content.logMarks = boots, append([]LogMark{}, logMarks...)
	}
	if markTerms := readValues[uint64](d, uint64(len(logMarks))); isVersion2 && d.readChecksum() {
		content.markTerms = markTerms
	}
	return content
}
