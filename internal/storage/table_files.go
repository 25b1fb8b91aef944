package storage

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/shipping"
)

// tableReservationPeriod is how long a file waits for a log entry to name it.
const tableReservationPeriod = 5 * time.Minute

const tablesSuffix = ".tables"

// TableFiles holds the file of each kv.Table that a replica's log names or is about to
// name. The store ingests a second link to the file, so keeping it costs no space
// until a compaction rewrites the keys. It is safe for concurrent use.
type TableFiles struct {
	fs        vfs.FS
	directory string
	removals  sync.WaitGroup

	// The holder of mutex performs no I/O.
	mutex  sync.Mutex
	byName map[string]*tableFile
}

type tableFile struct {
	// isDurable is false for a partial file.
	isDurable bool
	// changeDone is non-nil while a goroutine writes or removes the file.
	changeDone chan struct{}
	// The file is kept until the log is truncated through lastIndex, and until reservationEnd,
	// and while pinCount is positive.
	lastIndex      uint64
	reservationEnd time.Time
	pinCount       int
}

// Tables returns the files from which the store ingests tables.
func (s *Store) Tables() *TableFiles { return &s.tables }

// open uses a sibling of storeDirectory, because a snapshot replaces that directory.
func (t *TableFiles) open(fs vfs.FS, storeDirectory string) error {
	t.fs, t.directory, t.byName = fs, storeDirectory+tablesSuffix, map[string]*tableFile{}
	names, err := fs.List(t.directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil || len(names) == 0 {
		return err
	}
	for _, name := range names {
		name, isPartial := strings.CutSuffix(name, shipping.PartialSuffix)
		if !isPartial || t.byName[name] == nil {
			t.byName[name] = &tableFile{isDurable: !isPartial, reservationEnd: time.Now().Add(tableReservationPeriod)}
		}
	}
	return t.syncDirectories() // The previous process may have stopped right after a rename.
}

func (t *TableFiles) syncDirectories() error {
	return errors.Join(
		atomicfile.SyncDirectory(t.fs, t.directory), atomicfile.SyncDirectory(t.fs, t.fs.PathDir(t.directory)))
}

// Directory returns where each table is stored under its kv.Table.FileName.
func (t *TableFiles) Directory() string { return t.directory }

func (t *TableFiles) getPath(table kv.Table) string {
	return t.fs.PathJoin(t.directory, table.FileName())
}

// Open returns the file of table, which stays readable after its removal.
func (t *TableFiles) Open(table kv.Table) (vfs.File, error) { return t.fs.Open(t.getPath(table)) }

// Write adds the output of a TableEncoder.
func (t *TableFiles) Write(ctx context.Context, encoded []byte) (kv.Table, error) {
	return t.writeTable(ctx, encoded, reserveFile)
}

// WritePinned is like Write, but keeps the file until Unpin instead of reserving it.
func (t *TableFiles) WritePinned(ctx context.Context, encoded []byte) (kv.Table, error) {
	return t.writeTable(ctx, encoded, func(file *tableFile) {
		if file.isDurable {
			file.pinCount++
		}
	})
}

// Unpin undoes one successful call of WritePinned.
func (t *TableFiles) Unpin(table kv.Table) {
	t.updateIfDurable(table, func(file *tableFile) { file.pinCount-- })
}

func reserveFile(file *tableFile) { file.reservationEnd = time.Now().Add(tableReservationPeriod) }

func (t *TableFiles) writeTable(ctx context.Context, encoded []byte, keepFile func(*tableFile)) (kv.Table, error) {
	table := kv.Table{
		Hash:     xxhash.Sum64(encoded),
		Size:     int64(len(encoded)),
		Checksum: shipping.ComputeChecksum(encoded),
	}
	create := func(path string) error { return shipping.WriteFile(ctx, t.fs, path, encoded) }
	return table, t.addFile(ctx, table, create, keepFile)
}

// Add makes table durable, and reserves it for tableReservationPeriod. Unless the
// table is present, it calls create, which must behave like shipping.Service.Fetch.
func (t *TableFiles) Add(ctx context.Context, table kv.Table, create func(path string) error) error {
	return t.addFile(ctx, table, create, reserveFile)
}

func (t *TableFiles) addFile(
	ctx context.Context, table kv.Table, create func(path string) error, keepFile func(*tableFile),
) error {
	file, err := t.beginChange(ctx, table.FileName())
	if err != nil {
		return err
	}
	if !file.isDurable {
		err = t.createFile(table, create)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	close(file.changeDone)
	file.changeDone, file.isDurable = nil, err == nil
	keepFile(file)
	return err
}

func (t *TableFiles) createFile(table kv.Table, create func(path string) error) error {
	if err := t.fs.MkdirAll(t.directory, 0o700); err != nil {
		return err
	}
	if err := create(t.getPath(table)); err != nil {
		return err
	}
	return t.syncDirectories()
}

// beginChange waits until no other goroutine changes the file, and sets its changeDone.
func (t *TableFiles) beginChange(ctx context.Context, name string) (*tableFile, error) {
	for {
		t.mutex.Lock()
		if t.byName[name] == nil {
			t.byName[name] = &tableFile{}
		}
		file := t.byName[name]
		otherChangeDone := file.changeDone
		if otherChangeDone == nil {
			file.changeDone = make(chan struct{})
			t.mutex.Unlock()
			return file, nil
		}
		t.mutex.Unlock()
		if err := concurrent.WaitForClose(ctx, otherChangeDone); err != nil {
			return nil, err
		}
	}
}

// Reserve reports whether table is present, and if so keeps it for tableReservationPeriod.
func (t *TableFiles) Reserve(table kv.Table) bool {
	return t.updateIfDurable(table, reserveFile)
}

// Retain reports whether table is present, and if so keeps it for the log entry at
// index, which ends its reservation.
func (t *TableFiles) Retain(table kv.Table, index uint64) bool {
	return t.updateIfDurable(table, func(file *tableFile) {
		if index > file.lastIndex {
			file.lastIndex, file.reservationEnd = index, time.Time{}
		}
	})
}

func (t *TableFiles) updateIfDurable(table kv.Table, update func(*tableFile)) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	file := t.byName[table.FileName()]
	if file == nil || !file.isDurable {
		return false
	}
	update(file)
	return true
}

// RetainAll keeps the files with which the store was opened for a log that ends at lastIndex.
func (t *TableFiles) RetainAll(lastIndex uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, file := range t.byName {
		file.lastIndex = lastIndex
	}
}

// MeasureSize returns the bytes of the files. It omits one that is incomplete or unreadable.
func (t *TableFiles) MeasureSize() (size int64) {
	t.mutex.Lock()
	names := slices.Collect(maps.Keys(t.byName))
	t.mutex.Unlock()
	for _, name := range names {
		if info, err := t.fs.Stat(t.fs.PathJoin(t.directory, name)); err == nil {
			size += info.Size()
		}
	}
	return size
}

// Release removes, in the background, the files that no entry after truncatedIndex needs.
func (t *TableFiles) Release(truncatedIndex uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var names []string
	for name, file := range t.byName {
		isInUse := file.changeDone != nil || file.pinCount > 0
		if !isInUse && file.lastIndex <= truncatedIndex && time.Now().After(file.reservationEnd) {
			file.isDurable, file.changeDone = false, make(chan struct{})
			names = append(names, name)
		}
	}
	if len(names) > 0 {
		t.removals.Go(func() { t.removeFiles(names) })
	}
}

// removeFiles ignores errors: the next run of the replica finds a file that remains.
func (t *TableFiles) removeFiles(names []string) {
	for _, name := range names {
		path := t.fs.PathJoin(t.directory, name)
		_, _ = t.fs.Remove(path), t.fs.Remove(path+shipping.PartialSuffix)
		t.mutex.Lock()
		close(t.byName[name].changeDone)
		delete(t.byName, name)
		t.mutex.Unlock()
	}
}
