package backup

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
)

// position identifies a log entry of a cell.
type position struct {
	incarnation, index uint64
}

// String returns a prefix of blob names that sorts as positions do.
func (p position) String() string { return fmt.Sprintf("%020d-%020d", p.incarnation, p.index) }

func (p position) next() position { return position{p.incarnation, p.index + 1} }

func (p position) isAfter(other position) bool {
	return cmp.Or(cmp.Compare(p.incarnation, other.incarnation), cmp.Compare(p.index, other.index)) > 0
}

// wallTime is a Unix time in nanoseconds, or 0 for entries that were logged while backup was disabled.
type wallTime int64

const endOfTime wallTime = math.MaxInt64

func newWallTime(instant time.Time) wallTime {
	if instant.IsZero() {
		return 0
	}
	return wallTime(instant.UnixNano())
}

func (t wallTime) toTime() time.Time { return time.Unix(0, int64(t)).UTC() }

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }

// writerID identifies a leader. Two copies of a cell reach the same terms, and draw different nonces.
type writerID struct {
	term, nonce uint64
}

// layout1Writer stands for every leader before protocol version 3. Its names have no writer, hash
// or stored size, and its segments are all in one directory.
var layout1Writer writerID

// volumeName describes a directory of one writer's consecutive segments by its first entry.
type volumeName struct {
	position
	writer writerID
}

func (n volumeName) String() string {
	return fmt.Sprintf("%v-%d-%016x", n.position, n.writer.term, n.writer.nonce)
}

func parseVolumeName(text string) (n volumeName, err error) {
	_, err = fmt.Sscanf(text, "%d-%d-%d-%x", &n.incarnation, &n.index, &n.writer.term, &n.writer.nonce)
	return n, err
}

// snapshotName describes a snapshot by its last entry.
type snapshotName struct {
	position
	// time is that of a slightly later entry, because a checkpoint can hold the tables of
	// entries after its last one. Only states from then on are exact.
	time wallTime
	// continuousSince is the time of the first snapshot since which every entry was uploaded,
	// and no clock has gone back.
	continuousSince wallTime
	// volume is from the same writer. It or a later one holds the next entry.
	volume volumeName
}

func (n snapshotName) String() string {
	text := fmt.Sprintf("%v-%d-%d", n.position, n.time, n.continuousSince)
	if n.volume.writer == layout1Writer {
		return text
	}
	return fmt.Sprintf("%s-%d-%d-%016x", text, n.volume.index, n.volume.writer.term, n.volume.writer.nonce)
}

func parseSnapshotName(text string) (n snapshotName, err error) {
	fields := strings.NewReader(text)
	_, err = fmt.Fscanf(fields, "%d-%d-%d-%d", &n.incarnation, &n.index, &n.time, &n.continuousSince)
	if err == nil && fields.Len() > 0 {
		n.volume.incarnation = n.incarnation
		_, err = fmt.Fscanf(fields, "-%d-%d-%x", &n.volume.index, &n.volume.writer.term, &n.volume.writer.nonce)
	}
	return n, err
}

// segmentName describes a segment by its last entry.
type segmentName struct {
	position
	firstIndex uint64
	// firstTime is the time of the first part of a merged segment, and 0 for any other.
	time, firstTime wallTime
	// size counts the uncompressed entries and their tables, and tableSize only the latter.
	size, tableSize int64
	// storedSize is the size of the blob.
	storedSize int64
	// hash covers previousHash and the entries. previousHash is the hash of the segment that
	// ends before firstIndex, the writer's nonce of a snapshot that does, or 0 after a gap.
	previousHash, hash uint64
	// volume is the directory of the blob.
	volume volumeName
}

func (n segmentName) String() string {
	text := fmt.Sprintf("%v-%d-%d-%d", n.position, n.firstIndex, n.time, n.size)
	if n.volume.writer == layout1Writer {
		return text
	}
	text = fmt.Sprintf("%s-%d-%d-%016x-%016x", text, n.tableSize, n.storedSize, n.previousHash, n.hash)
	if !n.isMerged() {
		return text
	}
	return fmt.Sprintf("%s-%d", text, n.firstTime)
}

func (n volumeName) parseSegmentName(text string) (s segmentName, err error) {
	fields := strings.NewReader(text)
	s.volume = n
	_, err = fmt.Fscanf(fields, "%d-%d-%d-%d-%d", &s.incarnation, &s.index, &s.firstIndex, &s.time, &s.size)
	if err == nil && n.writer != layout1Writer {
		_, err = fmt.Fscanf(fields, "-%d-%d-%x-%x", &s.tableSize, &s.storedSize, &s.previousHash, &s.hash)
	}
	if err == nil && fields.Len() > 0 {
		_, err = fmt.Fscanf(fields, "-%d", &s.firstTime)
	}
	return s, err
}

func formatTableName(entry position, table kv.Table) string {
	return fmt.Sprintf("%v-%s", entry, table.FileName())
}
