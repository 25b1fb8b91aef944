package datadir

import (
	"errors"
	"os"
	"slices"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/routing"
)

const archiveName = "archive"

// ListArchives is ListReplicas for the directories that only an operator deletes.
func (d *Directory) ListArchives() ([]ReplicaName, error) {
	names, err := d.listReplicaNames(archiveName)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// FindArchivePaths returns each directory below the archive that has an entry with markerName, whatever its own name.
func (d *Directory) FindArchivePaths(markerName string) ([]string, error) {
	const maxDepth = 8 // It ends a cycle of symbolic links.
	return d.findMarkedDirectories(d.Path(archiveName), markerName, maxDepth)
}

func (d *Directory) findMarkedDirectories(path, markerName string, maxDepth int) (paths []string, _ error) {
	info, err := d.fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) || maxDepth == 0 || (err == nil && !info.IsDir()) {
		return nil, nil
	}
	names, err := d.fs.List(path)
	if slices.Contains(names, markerName) {
		return []string{path}, nil
	}
	for _, name := range names {
		found, searchErr := d.findMarkedDirectories(d.fs.PathJoin(path, name), markerName, maxDepth-1)
		paths, err = append(paths, found...), errors.Join(err, searchErr)
	}
	return paths, err
}

// ArchivePath returns the path of an archived replica.
func (d *Directory) ArchivePath(name ReplicaName) string { return d.Path(archiveName, name.String()) }

// ArchiveReplica moves a replica's directory to the archive, and returns the new path.
// Changes of the archive must not run concurrently.
func (d *Directory) ArchiveReplica(name ReplicaName) (string, error) {
	return d.moveToArchive(d.ReplicaPath(name), name)
}

// CreateArchive is like CreateReplica, and returns the new path.
func (d *Directory) CreateArchive(cell routing.CellID, populate func(path string) error) (string, error) {
	temporaryPath := d.Path(ReplicasName, archiveName+temporarySuffix)
	if err := d.populateDirectory(temporaryPath, populate); err != nil {
		return "", err
	}
	return d.moveToArchive(temporaryPath, ReplicaName{Cell: cell, Sequence: 1})
}

// RestoreArchive moves an archived replica back to the replicas, where its name must be unused.
func (d *Directory) RestoreArchive(name ReplicaName) error {
	return d.moveDurably(d.ArchivePath(name), d.ReplicaPath(name))
}

// moveToArchive uses the first free sequence from that of name.
func (d *Directory) moveToArchive(path string, name ReplicaName) (string, error) {
	if err := makeDurableDirectory(d.fs, d.Path(archiveName)); err != nil {
		return "", err
	}
	archived, err := d.ListArchives()
	if err != nil {
		return "", err
	}
	for slices.Contains(archived, name) {
		name.Sequence++
	}
	return d.ArchivePath(name), d.moveDurably(path, d.ArchivePath(name))
}

// moveDurably is renameDurably between two directories.
func (d *Directory) moveDurably(oldPath, newPath string) error {
	if err := d.renameDurably(oldPath, newPath); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(d.fs, d.fs.PathDir(oldPath))
}
