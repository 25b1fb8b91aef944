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

// CellBackup is the backup of one cell.
type CellBackup struct {
	Cell                                     routing.CellID
	Snapshots, Files, volumes, Tables, Marks Directory
	Incarnations                             Directory
	// forks and Holds belong to the region.
	forks, Holds Directory
	// layout1Log holds the segments of layout1Writer.
	layout1Log Directory
	regionID   string
}

// OpenCell performs no I/O.
func (r *Region) OpenCell(id routing.CellID) CellBackup {
	root := r.Root.openSubdirectory(id.String())
	return CellBackup{
		Cell:         id,
		regionID:     r.id,
		Snapshots:    root.openSubdirectory("snapshots"),
		Files:        root.openSubdirectory("files"),
		volumes:      root.openSubdirectory("segments"),
		Tables:       root.openSubdirectory("tables"),
		Marks:        root.openSubdirectory("marks"),
		forks:        r.Root.openSubdirectory(forksDirectory),
		Holds:        r.Root.openSubdirectory(holdsDirectory),
		Incarnations: r.Root.openSubdirectory(incarnationsDirectory).openSubdirectory(id.String()),
		layout1Log:   root.openSubdirectory("log"),
	}
}

func (b CellBackup) openVolume(name VolumeName) Directory {
	if name.Writer == Layout1Writer {
		return b.layout1Log
	}
	return b.volumes.openSubdirectory(name.String())
}

// listVolumes returns first and the volumes after it. The zero VolumeName is that of layout 1.
func (b CellBackup) listVolumes(ctx context.Context, first VolumeName) ([]VolumeName, error) {
	if first.Writer != Layout1Writer {
		return listParsedNames(ctx, b.volumes, first.Position.String(), ParseVolumeName)
	}
	volumes, err := listParsedNames(ctx, b.volumes, "", ParseVolumeName)
	return append([]VolumeName{{}}, volumes...), err
}

// ListSnapshots returns the snapshots in log order.
func (b CellBackup) ListSnapshots(ctx context.Context) ([]SnapshotName, error) {
	return listParsedNames(ctx, b.Snapshots, "", parseSnapshotName)
}

// Inventory is the snapshots of a cell's backup, oldest first, and a later listing of its files.
type Inventory struct {
	Snapshots []SnapshotName
	// fileLists is the listing from which snapshots was parsed.
	fileLists, Files Listing
}

// TakeInventory lists the snapshots and their files.
func (b CellBackup) TakeInventory(ctx context.Context) (stored Inventory, err error) {
	if stored.fileLists, err = b.Snapshots.listEntries(ctx, ""); err != nil {
		return stored, err
	}
	stored.Snapshots = parseNames(stored.fileLists, parseSnapshotName)
	stored.Files, err = b.Files.listEntries(ctx, "")
	return stored, err
}

// ReadFileList returns the files of the snapshot name.
func (b CellBackup) ReadFileList(ctx context.Context, name SnapshotName) ([]*peerpb.BackupSnapshot_File, error) {
	var snapshot peerpb.BackupSnapshot
	err := b.Snapshots.readMessage(ctx, name.String(), &snapshot)
	return snapshot.Files, b.Snapshots.recordOutcome(name.String(), err)
}

// CheckSnapshot compares a snapshot with a listing of the files, and reads none of them.
func (b CellBackup) CheckSnapshot(ctx context.Context, name SnapshotName, stored Listing) error {
	files, err := b.ReadFileList(ctx, name)
	for i := 0; err == nil && i < len(files); i++ {
		err = b.CheckFile(files[i], stored)
	}
	return err
}

// CheckFile fails if file is absent from stored, has another size, or is known to be damaged.
func (b CellBackup) CheckFile(file *peerpb.BackupSnapshot_File, stored Listing) error {
	index, found := stored.findIndex(file.Blob)
	if !found {
		return b.Files.newDamageError(file.Blob, "it is absent")
	}
	return b.Files.checkEntry(stored[index], file.Size)
}

// verifyFile reads a file, and records whether it is damaged.
func (b CellBackup) verifyFile(ctx context.Context, file *peerpb.BackupSnapshot_File) error {
	return b.readFile(ctx, file, func(io.Reader) error { return nil })
}

// readFile is like verifyFile, and passes the content to consume. Damage prevails over an error of consume.
func (b CellBackup) readFile(
	ctx context.Context, file *peerpb.BackupSnapshot_File, consume func(io.Reader) error,
) error {
	err := b.Files.readBlob(ctx, file.Blob, func(content io.Reader) error {
		hash := xxhash.New()
		consumeErr := consume(io.TeeReader(content, hash))
		if _, err := io.Copy(hash, content); err != nil || hash.Sum64() == file.Checksum {
			return cmp.Or(err, consumeErr)
		}
		return b.Files.newDamageError(file.Blob, "checksum is %#x, expected %#x", hash.Sum64(), file.Checksum)
	})
	return b.Files.recordOutcome(file.Blob, err)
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

func (b CellBackup) readSegment(ctx context.Context, name SegmentName, segment *peerpb.BackupSegment) error {
	volume := b.openVolume(name.Volume)
	if err := volume.readMessage(ctx, name.String(), segment); err != nil {
		return err
	}
	if segment.FirstIndex != name.firstIndex || segment.FirstIndex+uint64(len(segment.Entries)) != name.Index+1 {
		return volume.newDamageError(name.String(), "it has %d entries from index %d, expected entries %d to %d",
			len(segment.Entries), segment.FirstIndex, name.firstIndex, name.Index)
	}
	if actual := hashSegment(name.PreviousHash, segment); actual != name.Hash && name.Volume.Writer != Layout1Writer {
		return volume.newDamageError(name.String(), "the hash of its entries is %#x, expected %#x", actual, name.Hash)
	}
	return nil
}

// verifySegment reads a segment and its tables after snapshot, and records the segment as damaged if any of them is.
func (b CellBackup) verifySegment(ctx context.Context, name SegmentName, snapshot SnapshotName) error {
	var segment peerpb.BackupSegment
	err := b.readSegment(ctx, name, &segment)
	entry := Position{name.Incarnation, max(name.firstIndex, snapshot.Index+1)}
	for ; err == nil && entry.Index <= name.Index; entry.Index++ {
		err = b.readTables(ctx, entry, segment.Entries[entry.Index-name.firstIndex], func([]byte) error { return nil })
	}
	return b.openVolume(name.Volume).recordOutcome(name.String(), err)
}

// readTables passes each table that an entry ingests to consume.
func (b CellBackup) readTables(
	ctx context.Context, entry Position, effects kv.Batch, consume func([]byte) error,
) error {
	for _, table := range effects.Tables() {
		name := FormatTableName(entry, table)
		err := b.Tables.readBytes(ctx, name, func(encoded []byte) error {
			if actual := xxhash.Sum64(encoded); actual != table.Hash {
				return b.Tables.newDamageError(name, "checksum is %#x, expected %#x", actual, table.Hash)
			}
			return consume(encoded)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
