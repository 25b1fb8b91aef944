package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// cellBackup is the backup of one cell.
type cellBackup struct {
	cell                                     routing.CellID
	snapshots, files, volumes, tables, marks directory
	incarnations                             directory
	// forks and holds belong to the region.
	forks, holds directory
	// layout1Log holds the segments of layout1Writer.
	layout1Log directory
}

func (r *Region) openCell(id routing.CellID) cellBackup {
	root := r.root.openSubdirectory(id.String())
	return cellBackup{
		cell:         id,
		snapshots:    root.openSubdirectory("snapshots"),
		files:        root.openSubdirectory("files"),
		volumes:      root.openSubdirectory("segments"),
		tables:       root.openSubdirectory("tables"),
		marks:        root.openSubdirectory("marks"),
		forks:        r.root.openSubdirectory(forksDirectory),
		holds:        r.root.openSubdirectory(holdsDirectory),
		incarnations: r.root.openSubdirectory(incarnationsDirectory).openSubdirectory(id.String()),
		layout1Log:   root.openSubdirectory("log"),
	}
}

func (b cellBackup) openVolume(name volumeName) directory {
	if name.writer == layout1Writer {
		return b.layout1Log
	}
	return b.volumes.openSubdirectory(name.String())
}

// listVolumes returns first and the volumes after it. The zero volumeName is that of layout 1.
func (b cellBackup) listVolumes(ctx context.Context, first volumeName) ([]volumeName, error) {
	if first.writer != layout1Writer {
		return listParsedNames(ctx, b.volumes, first.position.String(), parseVolumeName)
	}
	volumes, err := listParsedNames(ctx, b.volumes, "", parseVolumeName)
	return append([]volumeName{{}}, volumes...), err
}

func (b cellBackup) listSnapshots(ctx context.Context) ([]snapshotName, error) {
	return listParsedNames(ctx, b.snapshots, "", parseSnapshotName)
}

// inventory is the snapshots of a cell's backup, oldest first, and a later listing of its files.
type inventory struct {
	snapshots []snapshotName
	// fileLists is the listing from which snapshots was parsed.
	fileLists, files listing
}

func (b cellBackup) takeInventory(ctx context.Context) (stored inventory, err error) {
	if stored.fileLists, err = b.snapshots.listEntries(ctx, ""); err != nil {
		return stored, err
	}
	stored.snapshots = parseNames(stored.fileLists, parseSnapshotName)
	stored.files, err = b.files.listEntries(ctx, "")
	return stored, err
}

func (b cellBackup) readFileList(ctx context.Context, name snapshotName) ([]*peerpb.BackupSnapshot_File, error) {
	var snapshot peerpb.BackupSnapshot
	err := b.snapshots.readMessage(ctx, name.String(), &snapshot)
	return snapshot.Files, b.snapshots.recordOutcome(name.String(), err)
}

// checkSnapshot compares a snapshot with a listing of the files, and reads none of them.
func (b cellBackup) checkSnapshot(ctx context.Context, name snapshotName, stored listing) error {
	files, err := b.readFileList(ctx, name)
	for i := 0; err == nil && i < len(files); i++ {
		err = b.checkFile(files[i], stored)
	}
	return err
}

func (b cellBackup) checkFile(file *peerpb.BackupSnapshot_File, stored listing) error {
	index, found := stored.findIndex(file.Blob)
	if !found {
		return b.files.newDamageError(file.Blob, "it is absent")
	}
	return b.files.checkEntry(stored[index], file.Size)
}

// verifyFile reads a file, and records whether it is damaged.
func (b cellBackup) verifyFile(ctx context.Context, file *peerpb.BackupSnapshot_File) error {
	return b.readFile(ctx, file, func(io.Reader) error { return nil })
}

// readFile is like verifyFile, and passes the content to consume. Damage prevails over an error of consume.
func (b cellBackup) readFile(
	ctx context.Context, file *peerpb.BackupSnapshot_File, consume func(io.Reader) error,
) error {
	err := b.files.readBlob(ctx, file.Blob, func(content io.Reader) error {
		hash := xxhash.New()
		consumeErr := consume(io.TeeReader(content, hash))
		if _, err := io.Copy(hash, content); err != nil || hash.Sum64() == file.Checksum {
			return cmp.Or(err, consumeErr)
		}
		return b.files.newDamageError(file.Blob, "checksum is %#x, expected %#x", hash.Sum64(), file.Checksum)
	})
	return b.files.recordOutcome(file.Blob, err)
}

// hashSegment returns for a merged segment the hash of its last part.
func hashSegment(previousHash uint64, segment *peerpb.BackupSegment) uint64 {
	firstIndex, entries := segment.FirstIndex, segment.Entries
	for _, entryCount := range segment.PartEntryCounts {
		if int(entryCount) >= len(entries) {
			break
		}
		previousHash = hashEntries(previousHash, firstIndex, entries[:entryCount])
		firstIndex, entries = firstIndex+uint64(entryCount), entries[entryCount:]
	}
	return hashEntries(previousHash, firstIndex, entries)
}

func hashEntries(previousHash, firstIndex uint64, entries [][]byte) uint64 {
	hash := xxhash.NewWithSeed(previousHash)
	var buffer [8]byte
	_, _ = hash.Write(binary.BigEndian.AppendUint64(buffer[:0], firstIndex))
	for _, effects := range entries {
		_, _ = hash.Write(binary.BigEndian.AppendUint64(buffer[:0], uint64(len(effects))))
		_, _ = hash.Write(effects)
	}
	return hash.Sum64()
}

func (b cellBackup) readSegment(ctx context.Context, name segmentName, segment *peerpb.BackupSegment) error {
	volume := b.openVolume(name.volume)
	if err := volume.readMessage(ctx, name.String(), segment); err != nil {
		return err
	}
	if segment.FirstIndex != name.firstIndex || segment.FirstIndex+uint64(len(segment.Entries)) != name.index+1 {
		return volume.newDamageError(name.String(), "it has %d entries from index %d, expected entries %d to %d",
			len(segment.Entries), segment.FirstIndex, name.firstIndex, name.index)
	}
	if actual := hashSegment(name.previousHash, segment); actual != name.hash && name.volume.writer != layout1Writer {
		return volume.newDamageError(name.String(), "the hash of its entries is %#x, expected %#x", actual, name.hash)
	}
	return nil
}

// verifySegment reads a segment and its tables after snapshot, and records the segment as damaged if any of them is.
func (b cellBackup) verifySegment(ctx context.Context, name segmentName, snapshot snapshotName) error {
	var segment peerpb.BackupSegment
	err := b.readSegment(ctx, name, &segment)
	entry := position{name.incarnation, max(name.firstIndex, snapshot.index+1)}
	for ; err == nil && entry.index <= name.index; entry.index++ {
		err = b.readTables(ctx, entry, segment.Entries[entry.index-name.firstIndex], func([]byte) error { return nil })
	}
	return b.openVolume(name.volume).recordOutcome(name.String(), err)
}

// readTables passes each table that an entry ingests to consume.
func (b cellBackup) readTables(
	ctx context.Context, entry position, effects kv.Batch, consume func([]byte) error,
) error {
	for _, table := range effects.Tables() {
		name := formatTableName(entry, table)
		err := b.tables.readBytes(ctx, name, func(encoded []byte) error {
			if actual := xxhash.Sum64(encoded); actual != table.Hash {
				return b.tables.newDamageError(name, "checksum is %#x, expected %#x", actual, table.Hash)
			}
			return consume(encoded)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
