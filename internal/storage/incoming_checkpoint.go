package storage

import (
	"cmp"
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

// IncomingCheckpoint is one attempt to copy a checkpoint from another store.
//
// The name of a table identifies its content within its source, so an attempt keeps the tables
// of the previous one from that source. It renames that attempt's directory to TERM-SOURCE-RANDOM,
// and therefore need not wait for an attempt that is stalled in a write.
type IncomingCheckpoint struct {
	store     *Store
	directory string
}

func (s *Store) getReceivedPath(name string) string {
	return s.engine.config.FS.PathJoin(s.directory, "received", name)
}

// ReceiveCheckpoint starts or resumes the copy of a checkpoint for the leader of term, and deletes
// any from another source. sourceID is empty for an unnamed store of that leader. The result stays
// usable after the store is closed.
func (s *Store) ReceiveCheckpoint(term uint64, sourceID string, fileNames []string) (*IncomingCheckpoint, error) {
	fs := s.engine.config.FS
	sourceID = cmp.Or(sourceID, fmt.Sprint(term))
	for _, name := range append([]string{sourceID}, fileNames...) {
		if err := checkFileName(name); err != nil {
			return nil, err
		}
	}
	isResumable := func(_ uint64, attemptSourceID string) bool { return attemptSourceID == sourceID }
	discardErr := s.discardAttempts(func(_ uint64, attemptSourceID string) bool { return attemptSourceID != sourceID })
	directory, _, err := s.adoptAttempt(fmt.Sprint(term, "-", sourceID), isResumable)
	if err := errors.Join(discardErr, err, fs.MkdirAll(directory, 0o700)); err != nil {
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

// DiscardIncomingCheckpoints deletes the incomplete copies for leaders of terms before term.
func (s *Store) DiscardIncomingCheckpoints(term uint64) error {
	return s.discardAttempts(func(attemptTerm uint64, _ string) bool { return attemptTerm < term })
}

type attemptFilter func(term uint64, sourceID string) bool

func (s *Store) discardAttempts(isMatch attemptFilter) error {
	for {
		directory, found, err := s.adoptAttempt("0-", isMatch)
		if err != nil || !found {
			return err
		}
		if err := s.engine.config.FS.RemoveAll(directory); err != nil {
			return err
		}
	}
}

// adoptAttempt returns a new path whose name has prefix, to which it moves the first matching attempt.
func (s *Store) adoptAttempt(prefix string, isMatch attemptFilter) (directory string, found bool, err error) {
	directory = s.getReceivedPath(prefix + "-" + rand.Text())
	names, err := s.engine.config.FS.List(s.getReceivedPath(""))
	if errors.Is(err, os.ErrNotExist) {
		return directory, false, nil
	}
	for _, name := range names {
		encodedTerm, suffix, _ := strings.Cut(name, "-")
		sourceID, _, _ := strings.Cut(suffix, "-")
		if term, _ := strconv.ParseUint(encodedTerm, 10, 64); isMatch(term, sourceID) {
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
