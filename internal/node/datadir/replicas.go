package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// ReplicasName is the subdirectory that holds the replicas in use.
	ReplicasName = "replicas"
	// JournalName is the subdirectory that holds the latest writes of their logs.
	JournalName = "journal"
	// temporarySuffix marks a replica directory that is being created or deleted.
	temporarySuffix = ".tmp"
)

// ReplicaName names the directory of a replica. Of a cell's directories, the
// one with the highest Sequence is current. The others are kept until it has
// caught up.
type ReplicaName struct {
	Cell     routing.CellID
	Sequence uint64
}

func (n ReplicaName) String() string { return fmt.Sprintf("%s.%d", n.Cell, n.Sequence) }

func parseReplicaName(text string) (name ReplicaName, isValid bool) {
	cellText, sequenceText, _ := strings.Cut(text, ".")
	cell, cellErr := routing.ParseCellID(cellText)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 64)
	name = ReplicaName{cell, sequence}
	return name, cellErr == nil && sequenceErr == nil && name.String() == text
}

// prepareReplicaDirectories removes what an interrupted creation or deletion left.
func (d *Directory) prepareReplicaDirectories() error {
	if err := makeDurableDirectory(d.fs, d.Path(ReplicasName)); err != nil {
		return err
	}
	names, err := d.fs.List(d.Path(ReplicasName))
	for _, name := range names {
		if strings.HasSuffix(name, temporarySuffix) {
			// No replica uses the directory, so a file that cannot be deleted only takes space.
			_ = d.fs.RemoveAll(d.Path(ReplicasName, name))
		}
	}
	// A killed process may have renamed a directory without syncing the change.
	return errors.Join(err, atomicfile.SyncDirectory(d.fs, d.Path(ReplicasName)))
}

// ListReplicas returns the replica directories, sorted by cell and sequence. It
// ignores entries with other names.
func (d *Directory) ListReplicas() ([]ReplicaName, error) { return d.listReplicaNames(ReplicasName) }

func (d *Directory) listReplicaNames(subdirectory string) ([]ReplicaName, error) {
	entries, err := d.fs.List(d.Path(subdirectory))
	if err != nil {
		return nil, err
	}
	names := make([]ReplicaName, 0, len(entries))
	for _, entry := range entries {
		if name, isValid := parseReplicaName(entry); isValid {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b ReplicaName) int {
		return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Sequence, b.Sequence))
	})
	return names, nil
}

// ReplicaPath returns the path of a replica's directory.
func (d *Directory) ReplicaPath(name ReplicaName) string { return d.Path(ReplicasName, name.String()) }

// CreateReplica calls populate with an empty directory, and gives that
// directory its name if populate succeeds. populate must sync what it writes.
func (d *Directory) CreateReplica(name ReplicaName, populate func(path string) error) error {
	temporaryPath := d.ReplicaPath(name) + temporarySuffix
	// A failed attempt may have left either name, for a replica that never ran.
	if err := errors.Join(d.fs.RemoveAll(temporaryPath), d.DeleteReplica(name)); err != nil {
		return err
	}
	if err := d.populateDirectory(temporaryPath, populate); err != nil {
		return err
	}
	return d.renameDurably(temporaryPath, d.ReplicaPath(name))
}

// populateDirectory removes what path holds, both at first and if populate fails.
func (d *Directory) populateDirectory(path string, populate func(path string) error) error {
	if err := errors.Join(d.fs.RemoveAll(path), d.fs.MkdirAll(path, 0o750)); err != nil {
		return err
	}
	if err := populate(path); err != nil {
		return errors.Join(err, d.fs.RemoveAll(path))
	}
	return nil
}

// DeleteReplica deletes a replica's directory, if it exists. A crash leaves all
// of it or none.
func (d *Directory) DeleteReplica(name ReplicaName) error {
	temporaryPath := d.ReplicaPath(name) + temporarySuffix
	if err := d.renameDurably(d.ReplicaPath(name), temporaryPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return d.fs.RemoveAll(temporaryPath)
}

func (d *Directory) renameDurably(oldPath, newPath string) error {
	if err := d.fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(d.fs, d.fs.PathDir(newPath))
}
