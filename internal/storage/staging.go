package storage

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/kv"
)

const stagingName = "staged"

// staging is the state of the files in which a store assembles kv.TableChunk
// values, which only nodes of protocol version 1 log. Only Apply uses it.
//
// A file is named after its table's key, which exists in the store from the first
// chunk until the table is complete or abandoned.
//
// Invariant: if a flushed state has the key, the file durably holds the chunks up
// to that state. syncStagedFiles and rotateStagedFiles maintain it. A restart
// therefore replays the remaining chunks into the same file. An ingestion can
// survive a crash that loses earlier writes; replay then repeats both in order.
type staging struct {
	// obsoletePaths are the files that had no key when Apply began its last flush.
	obsoletePaths []string
}

func (s *Store) getStagingDirectory() string {
	return s.engine.config.FS.PathJoin(s.directory, stagingName)
}

func (s *Store) getStagedPath(tableKey []byte) string {
	return s.engine.config.FS.PathJoin(s.getStagingDirectory(), hex.EncodeToString(tableKey))
}

// stageTableChunk returns the path of the synced file if operation completes it, and otherwise "".
func (s *Store) stageTableChunk(operation kv.Operation) (completePath string, _ error) {
	chunk, err := operation.DecodeTableChunk()
	if err != nil {
		return "", err
	}
	if err = s.writeStagedFile(chunk); err == nil && chunk.IsLast {
		completePath = s.getStagedPath(chunk.Key)
		err = errors.Join(s.updateFile(completePath, vfs.File.Sync), s.health.getFailure())
	}
	if err != nil {
		return "", fmt.Errorf("stage table %x: %w", chunk.Key, err)
	}
	return completePath, nil
}

func (s *Store) writeStagedFile(chunk kv.TableChunk) error {
	if err := s.engine.config.FS.MkdirAll(s.getStagingDirectory(), 0o700); err != nil {
		return err
	}
	return s.updateFile(s.getStagedPath(chunk.Key), func(file vfs.File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		if info.Size() < chunk.Offset {
			return fmt.Errorf(
				"%w: the file has %d bytes, expected at least %d",
				kv.ErrCorruption,
				info.Size(),
				chunk.Offset,
			)
		}
		_, err = file.WriteAt(chunk.Data, chunk.Offset)
		return err
	})
}

// updateFile creates the file if it is absent. A sync that races with a removal
// thus leaves an empty file, which is obsolete like the removed one.
func (s *Store) updateFile(path string, update func(vfs.File) error) error {
	file, err := s.engine.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(update(file), file.Close())
}

// listStagedKeys returns the table key of each staged file.
func (s *Store) listStagedKeys() (keys [][]byte, err error) {
	names, err := s.engine.config.FS.List(s.getStagingDirectory())
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if key, err := hex.DecodeString(name); err == nil {
			keys = append(keys, key)
		}
	}
	return keys, err
}

// syncStagedFiles runs before Pebble creates a table, and so during every flush.
// A failed sync fails the store, because repeating it would prove nothing.
func (s *Store) syncStagedFiles() error {
	keys, err := s.listStagedKeys()
	if err != nil || len(keys) == 0 {
		return err
	}
	for _, key := range keys {
		err = errors.Join(err, s.updateFile(s.getStagedPath(key), vfs.File.SyncData))
	}
	if err = errors.Join(err, atomicfile.SyncDirectory(s.engine.config.FS, s.getStagingDirectory())); err != nil {
		s.health.fail(err)
	}
	return err
}

// rotateStagedFiles removes the files that were obsolete at its previous call.
// The state at that call must have been flushed.
func (s *Store) rotateStagedFiles() error {
	for _, path := range s.staging.obsoletePaths {
		_ = s.engine.config.FS.Remove(path) // A file that remains is listed again below.
	}
	s.staging.obsoletePaths = nil
	keys, err := s.listStagedKeys()
	if err != nil || len(keys) == 0 {
		return err
	}
	view := s.NewView()
	defer view.Close()
	for _, key := range keys {
		_, isIncomplete, err := view.Get(key)
		if err != nil {
			return err
		}
		if !isIncomplete {
			s.staging.obsoletePaths = append(s.staging.obsoletePaths, s.getStagedPath(key))
		}
	}
	return nil
}

// removeObsoleteStagedFiles requires that every applied entry is flushed.
func (s *Store) removeObsoleteStagedFiles() error {
	if err := s.rotateStagedFiles(); err != nil || len(s.staging.obsoletePaths) == 0 {
		return err
	}
	return s.rotateStagedFiles()
}
