package backup

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/klauspost/compress/s2"
)

// A stored message is magic ‖ format version (1) ‖ S2-compressed protobuf ‖ CRC-32C of all that (4).
const (
	magic         = "cellindex-backup"
	formatVersion = 1
	headerSize    = len(magic) + 1
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func encodeMessage(stored message) ([]byte, error) {
	payload, err := stored.MarshalVT()
	if err != nil {
		return nil, err
	}
	encoded := make([]byte, headerSize+s2.MaxEncodedLen(len(payload))+crc32.Size)
	encoded[copy(encoded, magic)] = formatVersion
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
	if version := encoded[len(magic)]; version != formatVersion {
		return fmt.Errorf("format version is %d, expected %d", version, formatVersion)
	}
	payload, err := s2.Decode(nil, encoded[headerSize:end])
	if err != nil {
		return err
	}
	return stored.UnmarshalVT(payload)
}

// position identifies a log entry of a cell.
type position struct {
	incarnation, index uint64
}

// String returns a prefix of blob names that sorts as positions do.
func (p position) String() string { return fmt.Sprintf("%020d-%020d", p.incarnation, p.index) }

func (p position) next() position { return position{p.incarnation, p.index + 1} }

// wallTime is a Unix time in nanoseconds, or 0 for entries that were logged while backup was disabled.
type wallTime int64

func newWallTime(instant time.Time) wallTime {
	if instant.IsZero() {
		return 0
	}
	return wallTime(instant.UnixNano())
}

func (t wallTime) toTime() time.Time { return time.Unix(0, int64(t)).UTC() }

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }

// snapshotName describes a snapshot by its last entry.
type snapshotName struct {
	position
	// time is that of a slightly later entry, because a checkpoint can hold the tables of
	// entries after its last one. Only states from then on are exact.
	time wallTime
	// continuousSince is the time of the first snapshot since the log last had a gap.
	continuousSince wallTime
}

func (n snapshotName) String() string {
	return fmt.Sprintf("%v-%d-%d", n.position, n.time, n.continuousSince)
}

func parseSnapshotName(text string) (n snapshotName, err error) {
	_, err = fmt.Sscanf(text, "%d-%d-%d-%d", &n.incarnation, &n.index, &n.time, &n.continuousSince)
	return n, err
}

// segmentName describes a segment by its last entry.
type segmentName struct {
	position
	firstIndex uint64
	time       wallTime
	// size counts the uncompressed entries and their tables.
	size int64
}

func (n segmentName) String() string {
	return fmt.Sprintf("%v-%d-%d-%d", n.position, n.firstIndex, n.time, n.size)
}

func parseSegmentName(text string) (n segmentName, err error) {
	_, err = fmt.Sscanf(text, "%d-%d-%d-%d-%d", &n.incarnation, &n.index, &n.firstIndex, &n.time, &n.size)
	return n, err
}
