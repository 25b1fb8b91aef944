package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

// replacementSuffix names a complete checkpoint beside the directory of the store that it replaces.
const replacementSuffix = ".next"

// checkpointSyncSize is how much of a checkpoint's file a log's sync can queue behind.
const checkpointSyncSize = 1 << 20

func checkFileName(name string) error {
	if !filepath.IsLocal(name) || filepath.Base(name) != name {
		return fmt.Errorf("checkpoint file has the name %q, expected one without a directory", name)
	}
	return nil
}

// WriteCheckpointFile writes and syncs one file of a checkpoint in directory, which it
// creates if necessary. It fails unless content matches expected.
func (e *Engine) WriteCheckpointFile(directory string, expected CheckpointFile, content io.Reader) error {
	fs := e.config.FS
	if err := checkFileName(expected.Name); err != nil {
		return err
	}
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := fs.Create(fs.PathJoin(directory, expected.Name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: checkpointSyncSize})
	hash := xxhash.New()
	// The hash comes first, because a vfs.File may modify the data that it writes.
	size, err := io.Copy(io.MultiWriter(hash, file), io.LimitReader(content, expected.Size+1))
	if actual := (CheckpointFile{expected.Name, size, hash.Sum64()}); err == nil && actual != expected {
		err = fmt.Errorf("checkpoint file %s has %d bytes with checksum %#x, expected %d with %#x",
			expected.Name, actual.Size, actual.Checksum, expected.Size, expected.Checksum)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// InstallCheckpoint atomically and durably makes the next Open of storeDirectory yield
// the checkpoint whose synced files are in checkpointDirectory, which it renames. The
// store need not exist; if it is open, it keeps its content until it is closed.
func (e *Engine) InstallCheckpoint(checkpointDirectory, storeDirectory string) error {
	fs := e.config.FS
	if err := moveStagedFiles(&Store{engine: e, directory: checkpointDirectory}); err != nil {
		return err
	}
	if err := atomicfile.SyncDirectory(fs, checkpointDirectory); err != nil {
		return err
	}
	if err := fs.Rename(checkpointDirectory, storeDirectory+replacementSuffix); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(fs, fs.PathDir(storeDirectory))
}

// moveStagedFiles gives a checkpoint's incomplete tables the paths that they have in a store.
func moveStagedFiles(closed *Store) error {
	fs := closed.engine.config.FS
	names, err := fs.List(closed.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if encodedKey, isStaged := strings.CutPrefix(name, stagedFilePrefix); isStaged {
			staging := closed.getStagingDirectory()
			err = errors.Join(err, fs.MkdirAll(staging, 0o700),
				fs.Rename(fs.PathJoin(closed.directory, name), fs.PathJoin(staging, encodedKey)),
				atomicfile.SyncDirectory(fs, staging))
		}
	}
	return err
}

// completeReplacement puts an installed checkpoint in the place of a closed store. A crash repeats it.
func completeReplacement(fs vfs.FS, storeDirectory string) error {
	_, err := fs.Stat(storeDirectory + replacementSuffix)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	// InstallCheckpoint may have failed before its last sync.
	parent := fs.PathDir(storeDirectory)
	if err := errors.Join(err, atomicfile.SyncDirectory(fs, parent)); err != nil {
		return err
	}
	if err := errors.Join(fs.RemoveAll(storeDirectory), atomicfile.SyncDirectory(fs, parent)); err != nil {
		return err
	}
	if err := fs.Rename(storeDirectory+replacementSuffix, storeDirectory); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(fs, parent)
}
