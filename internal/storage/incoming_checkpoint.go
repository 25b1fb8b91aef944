package storage

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// unverifiedSuffix follows the name of a file until its content has been verified.
const unverifiedSuffix = ".unverified"

var (
	// ErrDamagedAtSource reports a table whose exact copy has an invalid checksum.
	ErrDamagedAtSource = errors.New("a table of the checkpoint is damaged")
	// ErrReplaced is the result of a successful IncomingCheckpoint.Install.
	ErrReplaced = errors.New("a checkpoint has replaced the store, which must be opened again")
)

// IncomingCheckpoint is one attempt to copy a checkpoint from a cell's leader.
//
// Within a term, the name of a table identifies its content, so an attempt keeps the
// tables of the previous one. It renames that attempt's directory to TERM-RANDOM, and
// therefore need not wait for an attempt that is stalled in a write.
type IncomingCheckpoint struct {
	store     *Store
	directory string
}

func (s *Store) getReceivedPath(name string) string {
	return s.engine.config.FS.PathJoin(s.directory, "received", name)
}

// ReceiveCheckpoint starts or resumes the copy of a checkpoint from the leader of term.
// The result stays usable after the store is closed.
func (s *Store) ReceiveCheckpoint(term uint64, fileNames []string) (*IncomingCheckpoint, error) {
	fs := s.engine.config.FS
	for _, name := range fileNames {
		if err := checkFileName(name); err != nil {
			return nil, err
		}
	}
	directory, _, err := s.takeOverAttempt(term, func(attemptTerm uint64) bool { return attemptTerm == term })
	if err := errors.Join(err, fs.MkdirAll(directory, 0o700)); err != nil {
		return nil, err
	}
	storedNames, err := fs.List(directory)
	for _, storedName := range storedNames {
		name, _, _ := strings.Cut(storedName, unverifiedSuffix)
		if !isTablePath(name) || !slices.Contains(fileNames, name) {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(directory, storedName)))
		}
	}
	return &IncomingCheckpoint{s, directory}, err
}

// DiscardIncomingCheckpoints deletes the incomplete copies from leaders of terms before term.
func (s *Store) DiscardIncomingCheckpoints(term uint64) error {
	for {
		directory, found, err := s.takeOverAttempt(0, func(attemptTerm uint64) bool { return attemptTerm < term })
		if err != nil || !found {
			return err
		}
		if err := s.engine.config.FS.RemoveAll(directory); err != nil {
			return err
		}
	}
}

// takeOverAttempt returns a new path for term, to which it moves the first attempt with a matching term.
func (s *Store) takeOverAttempt(term uint64, isMatch func(uint64) bool) (directory string, found bool, err error) {
	directory = s.getReceivedPath(fmt.Sprint(term, "-", rand.Text()))
	names, err := s.engine.config.FS.List(s.getReceivedPath(""))
	if errors.Is(err, os.ErrNotExist) {
		return directory, false, nil
	}
	for _, name := range names {
		prefix, _, _ := strings.Cut(name, "-")
		if attemptTerm, _ := strconv.ParseUint(prefix, 10, 64); isMatch(attemptTerm) {
			return directory, true, s.engine.config.FS.Rename(s.getReceivedPath(name), directory)
		}
	}
	return directory, false, err
}

// AddFile lets fetch create a synced copy of a file at path, unless an earlier attempt has
// added the file. Calls for different files may overlap.
func (c *IncomingCheckpoint) AddFile(name string, fetch func(path string) error) error {
	fs := c.store.engine.config.FS
	path := fs.PathJoin(c.directory, name)
	if _, err := fs.Stat(path); err == nil {
		return nil
	}
	if err := fetch(path + unverifiedSuffix); err != nil {
		return err
	}
	if isTablePath(name) {
		err := c.store.verifyCachedTable(path + unverifiedSuffix)
		if pebble.IsCorruptionError(err) {
			err = fmt.Errorf("%w: %s: %w", ErrDamagedAtSource, name, err)
		}
		if err != nil {
			return errors.Join(err, fs.Remove(path+unverifiedSuffix))
		}
	}
	return fs.Rename(path+unverifiedSuffix, path)
}

// Install durably replaces the store, once every file has been added. It returns ErrReplaced on success.
func (c *IncomingCheckpoint) Install() error {
	if err := c.store.engine.InstallCheckpoint(c.directory, c.store.directory); err != nil {
		return err
	}
	return ErrReplaced
}
