package storage

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (s *Store) getScratchDirectory() string {
	return s.engine.config.FS.PathJoin(s.directory, "scratch")
}

// WithScratchCopy calls use with a temporary store that has the content and the table files of s. Writes
// to it do not change s. The copy consists of hard links. The call must not overlap Apply or itself.
func (s *Store) WithScratchCopy(use func(*Store) error) error {
	fs := s.engine.config.FS
	defer func() { _ = fs.RemoveAll(s.getScratchDirectory()) }() // The next Open deletes any files that remain.
	scratch, err := s.openScratchCopy(fs.PathJoin(s.getScratchDirectory(), "store"))
	if err != nil {
		return fmt.Errorf("copy store %s: %w", s.directory, err)
	}
	err = use(scratch)
	return errors.Join(err, scratch.Close())
}

func (s *Store) openScratchCopy(directory string) (*Store, error) {
	fs := s.engine.config.FS
	if err := s.Flush(); err != nil {
		return nil, err
	}
	if err := errors.Join(s.db.Checkpoint(directory), s.health.getFailure()); err != nil {
		return nil, err
	}
	// Apply modifies staged files in place, so they cannot be linked.
	err := errors.Join(
		copyDirectory(fs, s.getStagingDirectory(), fs.PathJoin(directory, stagingName), vfs.Copy),
		copyDirectory(fs, s.tables.directory, directory+tablesSuffix, vfs.LinkOrCopy),
	)
	if err != nil {
		return nil, err
	}
	return s.engine.Open(directory)
}

// copyDirectory calls copyFile for each file of source, which may be absent.
func copyDirectory(fs vfs.FS, source, destination string, copyFile func(vfs.FS, string, string) error) error {
	names, err := fs.List(source)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	err = errors.Join(err, fs.MkdirAll(destination, 0o700))
	for _, name := range names {
		if err == nil {
			err = copyFile(fs, fs.PathJoin(source, name), fs.PathJoin(destination, name))
		}
	}
	return err
}
