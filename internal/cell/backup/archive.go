package backup

import (
	"context"
	"encoding/binary"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// archive is the backup of one cell.
type archive struct {
	cell                              routing.CellID
	snapshots, files, volumes, tables directory
	// layout1Log holds the segments of layout1Writer.
	layout1Log directory
}

func (r *Region) openCell(id routing.CellID) archive {
	root := r.root.openSubdirectory(id.String())
	return archive{
		cell:       id,
		snapshots:  root.openSubdirectory("snapshots"),
		files:      root.openSubdirectory("files"),
		volumes:    root.openSubdirectory("segments"),
		tables:     root.openSubdirectory("tables"),
		layout1Log: root.openSubdirectory("log"),
	}
}

func (a archive) openVolume(name volumeName) directory {
	if name.writer == layout1Writer {
		return a.layout1Log
	}
	return a.volumes.openSubdirectory(name.String())
}

// listVolumes returns first and the volumes after it. The zero volumeName is that of layout 1.
func (a archive) listVolumes(ctx context.Context, first volumeName) ([]volumeName, error) {
	if first.writer != layout1Writer {
		return listParsedNames(ctx, a.volumes, first.position.String(), parseVolumeName)
	}
	volumes, err := listParsedNames(ctx, a.volumes, "", parseVolumeName)
	return append([]volumeName{{}}, volumes...), err
}

func (a archive) listSnapshots(ctx context.Context) ([]snapshotName, error) {
	return listParsedNames(ctx, a.snapshots, "", parseSnapshotName)
}

// inventory is the snapshots of an archive, oldest first, and a later listing of its files.
type inventory struct {
	snapshots []snapshotName
	files     listing
}

func (a archive) takeInventory(ctx context.Context) (stored inventory, err error) {
	if stored.snapshots, err = a.listSnapshots(ctx); err != nil {
		return stored, err
	}
	stored.files, err = a.files.listEntries(ctx, "")
	return stored, err
}

func (a archive) readFileList(ctx context.Context, name snapshotName) ([]*peerpb.BackupSnapshot_File, error) {
	var snapshot peerpb.BackupSnapshot
	err := a.snapshots.readMessage(ctx, name.String(), &snapshot)
	return snapshot.Files, err
}

// checkSnapshot compares a snapshot with a listing of the files, and reads none of them.
func (a archive) checkSnapshot(ctx context.Context, name snapshotName, stored listing) error {
	files, err := a.readFileList(ctx, name)
	for i := 0; err == nil && i < len(files); i++ {
		err = a.checkFile(files[i], stored)
	}
	return err
}

func (a archive) checkFile(file *peerpb.BackupSnapshot_File, stored listing) error {
	index, found := stored.findIndex(file.Blob)
	if !found {
		return a.files.newDamageError(file.Blob, "it is absent")
	}
	return a.files.checkEntry(stored[index], file.Size)
}

// verifyFile reads a file, and records whether it is damaged.
func (a archive) verifyFile(ctx context.Context, file *peerpb.BackupSnapshot_File) error {
	hash := xxhash.New()
	err := a.files.readBlob(ctx, file.Blob, func(content io.Reader) error {
		_, err := io.Copy(hash, content)
		return err
	})
	if err == nil && hash.Sum64() != file.Checksum {
		err = a.files.newDamageError(file.Blob, "checksum is %#x, expected %#x", hash.Sum64(), file.Checksum)
	}
	return a.files.recordOutcome(file.Blob, err)
}

func hashSegment(previousHash uint64, segment *peerpb.BackupSegment) uint64 {
	hash := xxhash.NewWithSeed(previousHash)
	var buffer [8]byte
	_, _ = hash.Write(binary.BigEndian.AppendUint64(buffer[:0], segment.FirstIndex))
	for _, effects := range segment.Entries {
		_, _ = hash.Write(binary.BigEndian.AppendUint64(buffer[:0], uint64(len(effects))))
		_, _ = hash.Write(effects)
	}
	return hash.Sum64()
}

func (a archive) readSegment(ctx context.Context, name segmentName, segment *peerpb.BackupSegment) error {
	volume := a.openVolume(name.volume)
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
func (a archive) verifySegment(ctx context.Context, name segmentName, snapshot snapshotName) error {
	var segment peerpb.BackupSegment
	err := a.readSegment(ctx, name, &segment)
	entry := position{name.incarnation, max(name.firstIndex, snapshot.index+1)}
	for ; err == nil && entry.index <= name.index; entry.index++ {
		err = a.readTables(ctx, entry, segment.Entries[entry.index-name.firstIndex], func([]byte) error { return nil })
	}
	return a.openVolume(name.volume).recordOutcome(name.String(), err)
}

// readTables passes each table that an entry ingests to consume.
func (a archive) readTables(ctx context.Context, entry position, effects kv.Batch, consume func([]byte) error) error {
	for _, table := range effects.Tables() {
		name := formatTableName(entry, table)
		encoded, err := a.tables.readBytes(ctx, name)
		if err != nil {
			return err
		}
		if actual := xxhash.Sum64(encoded); actual != table.Hash {
			return a.tables.newDamageError(name, "checksum is %#x, expected %#x", actual, table.Hash)
		}
		if err := consume(encoded); err != nil {
			return err
		}
	}
	return nil
}
