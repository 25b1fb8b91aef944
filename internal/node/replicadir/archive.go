package replicadir

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// CreateFromCheckpoint fills the directory with an empty log, and hard links to the files of checkpoint.
func (d Directory) CreateFromCheckpoint(
	checkpoint *storage.Checkpoint, journal *raftlog.Journal, manifest *peerpb.ReplicaManifest,
) error {
	log, err := d.createLog(journal)
	if err != nil {
		return err
	}
	err = errors.Join(log.Close(), linkFiles(d.FS, checkpoint, d.joinPath(storeName)))
	return errors.Join(err, d.WriteManifest(manifest))
}

func linkFiles(fs vfs.FS, checkpoint *storage.Checkpoint, directory string) error {
	err := fs.MkdirAll(directory, 0o750)
	for _, name := range checkpoint.FileNames() {
		source := fs.PathJoin(checkpoint.Directory(), name)
		err = cmp.Or(err, vfs.LinkOrCopy(fs, source, fs.PathJoin(directory, name)))
	}
	return cmp.Or(err, atomicfile.SyncDirectory(fs, directory))
}

// Archive is an open archived replica.
type Archive struct {
	// Manifest is nil if it is unreadable.
	Manifest *peerpb.ReplicaManifest
	files    *Files
}

// OpenArchive needs no running node. It passes use a copy of the store, because an applied entry counts as committed.
func OpenArchive(fs vfs.FS, path string, use func(Archive) error) error {
	if fs.PathBase(fs.PathDir(path)) == datadir.ReplicasName {
		return fmt.Errorf("%s is a replica that its node may still use, expected a directory in archive/", path)
	}
	if _, err := fs.Stat(fs.PathJoin(path, logName)); err != nil {
		return fmt.Errorf("%s is not an archived replica: %w", path, err)
	}
	manifest := &peerpb.ReplicaManifest{}
	content, err := atomicfile.ReadChecksummed(fs, fs.PathJoin(path, manifestName))
	if err != nil || manifest.UnmarshalVT(content) != nil {
		manifest = nil
	}
	engine := storage.NewEngine(storage.EngineConfig{FS: fs, Logger: slog.New(slog.DiscardHandler)})
	defer engine.Close()
	// An operator may have moved the directory here from a node that did not stop cleanly.
	journal := ReadJournal(fs, fs.PathJoin(path, "..", ".."))
	defer journal.Close()
	options := OpenOptions{Log: raftlog.OpenOptions{Journal: journal}}
	files, err := Directory{fs, path}.openFiles(engine, options.trimAndOpenLog)
	if err != nil {
		return err
	}
	err = files.Store.WithScratchCopy(func(scratch *storage.Store) error {
		return use(Archive{manifest, &Files{files.Log, scratch}})
	})
	return errors.Join(err, files.Close())
}

// Inspect describes the state that Read would show with the same termStarts.
func (a Archive) Inspect(
	inspectReplica InspectFunc, termStarts []*peerpb.TermStart,
) (*peerpb.ReplicaInspection, error) {
	inspection := &peerpb.ReplicaInspection{Manifest: a.Manifest}
	return inspection, a.files.Inspect(inspectReplica, &peerpb.HostTarget{TermStarts: termStarts}, inspection)
}

// Read applies the log as a recovery with termStarts would, and calls read with the result. It must be the last call.
func (a Archive) Read(termStarts []*peerpb.TermStart, read func(kv.Reader) error) error {
	if err := replica.ApplyLog(a.files.Log, a.files.Store, SelectTermStarts(termStarts, a.Manifest)...); err != nil {
		return err
	}
	view := a.files.Store.NewView()
	defer view.Close()
	return read(view)
}
