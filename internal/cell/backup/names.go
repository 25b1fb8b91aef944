package backup

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
)

// Position identifies a log entry of a cell.
type Position struct {
	Incarnation, Index uint64
}

// String returns a prefix of blob names that sorts as positions do.
func (p Position) String() string { return fmt.Sprintf("%020d-%020d", p.Incarnation, p.Index) }

func (p Position) next() Position { return Position{p.Incarnation, p.Index + 1} }

// IsAfter compares the incarnations first.
func (p Position) IsAfter(other Position) bool {
	return cmp.Or(cmp.Compare(p.Incarnation, other.Incarnation), cmp.Compare(p.Index, other.Index)) > 0
}

// WallTime is a Unix time in nanoseconds, or 0 for entries that were logged while backup was disabled.
type WallTime int64

// EndOfTime follows every entry.
const EndOfTime WallTime = math.MaxInt64

// NewWallTime returns 0 for the zero time.
func NewWallTime(instant time.Time) WallTime {
	if instant.IsZero() {
		return 0
	}
	return WallTime(instant.UnixNano())
}

// ToTime returns t in UTC.
func (t WallTime) ToTime() time.Time { return time.Unix(0, int64(t)).UTC() }

// FormatTime keeps every digit, so that the result is a valid time for a restore.
func FormatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }

// WriterID identifies a leader. Two copies of a cell reach the same terms, and draw different nonces.
type WriterID struct {
	Term, Nonce uint64
}

// Layout1Writer stands for every leader before protocol version 3. Its names have no writer, hash
// or stored size, and its segments are all in one directory.
var Layout1Writer WriterID

// MaxVolumeSegmentCount lets one request list a volume, and keeps directories small.
const MaxVolumeSegmentCount = 990

// VolumeName describes a directory of one writer's consecutive segments by its first entry.
type VolumeName struct {
	Position
	Writer WriterID
}

func (n VolumeName) String() string {
	return fmt.Sprintf("%v-%d-%016x", n.Position, n.Writer.Term, n.Writer.Nonce)
}

// ParseVolumeName is the inverse of VolumeName.String.
func ParseVolumeName(text string) (n VolumeName, err error) {
	_, err = fmt.Sscanf(text, "%d-%d-%d-%x", &n.Incarnation, &n.Index, &n.Writer.Term, &n.Writer.Nonce)
	return n, err
}

// SnapshotName describes a snapshot by its last entry.
type SnapshotName struct {
	Position
	// Time is that of a slightly later entry, because a checkpoint can hold the tables of
	// entries after its last one. Only states from then on are exact.
	Time WallTime
	// ContinuousSince is the time of the first snapshot since which every entry was uploaded,
	// and no clock has gone back.
	ContinuousSince WallTime
	// Volume is from the same writer. It or a later one holds the next entry.
	Volume VolumeName
}

func (n SnapshotName) String() string {
	text := fmt.Sprintf("%v-%d-%d", n.Position, n.Time, n.ContinuousSince)
	if n.Volume.Writer == Layout1Writer {
		return text
	}
	return fmt.Sprintf("%s-%d-%d-%016x", text, n.Volume.Index, n.Volume.Writer.Term, n.Volume.Writer.Nonce)
}

func parseSnapshotName(text string) (n SnapshotName, err error) {
	fields := strings.NewReader(text)
	_, err = fmt.Fscanf(fields, "%d-%d-%d-%d", &n.Incarnation, &n.Index, &n.Time, &n.ContinuousSince)
	if err == nil && fields.Len() > 0 {
		n.Volume.Incarnation = n.Incarnation
		_, err = fmt.Fscanf(fields, "-%d-%d-%x", &n.Volume.Index, &n.Volume.Writer.Term, &n.Volume.Writer.Nonce)
	}
	return n, err
}

// SegmentName describes a segment by its last entry.
type SegmentName struct {
	Position
	firstIndex uint64
	// firstTime is the time of the first part of a merged segment, and 0 for any other.
	Time, firstTime WallTime
	// Size counts the uncompressed entries and their tables, and tableSize only the latter.
	Size, tableSize int64
	// storedSize is the size of the blob.
	storedSize int64
	// Hash covers PreviousHash and the entries. PreviousHash is the hash of the segment that
	// ends before firstIndex, the writer's nonce of a snapshot that does, or 0 after a gap.
	PreviousHash, Hash uint64
	// Volume is the directory of the blob.
	Volume VolumeName
}

func (n SegmentName) String() string {
	text := fmt.Sprintf("%v-%d-%d-%d", n.Position, n.firstIndex, n.Time, n.Size)
	if n.Volume.Writer == Layout1Writer {
		return text
	}
	text = fmt.Sprintf("%s-%d-%d-%016x-%016x", text, n.tableSize, n.storedSize, n.PreviousHash, n.Hash)
	if !n.isMerged() {
		return text
	}
	return fmt.Sprintf("%s-%d", text, n.firstTime)
}

// ParseSegmentName is the inverse of SegmentName.String, for a segment in n.
func (n VolumeName) ParseSegmentName(text string) (s SegmentName, err error) {
	fields := strings.NewReader(text)
	s.Volume = n
	_, err = fmt.Fscanf(fields, "%d-%d-%d-%d-%d", &s.Incarnation, &s.Index, &s.firstIndex, &s.Time, &s.Size)
	if err == nil && n.Writer != Layout1Writer {
		_, err = fmt.Fscanf(fields, "-%d-%d-%x-%x", &s.tableSize, &s.storedSize, &s.PreviousHash, &s.Hash)
	}
	if err == nil && fields.Len() > 0 {
		_, err = fmt.Fscanf(fields, "-%d", &s.firstTime)
	}
	return s, err
}

// FormatTableName returns the name of the blob of a table that entry ingests.
func FormatTableName(entry Position, table kv.Table) string {
	return fmt.Sprintf("%v-%s", entry, table.FileName())
}
