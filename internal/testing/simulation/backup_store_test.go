package simulation

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	// maxStoreOutage is far below the time for which a cell keeps its log for the backup.
	maxStoreOutage = 8 * time.Second
	// backupDelay covers a retry of an upload, and the next log entry of an idle cell.
	backupDelay = 10 * time.Second
)

// backupStore is a real directory, whose operations take no simulated time. It is safe for concurrent use.
type backupStore struct {
	t         *testing.T
	directory string

	mutex       sync.Mutex
	isUnmounted bool
	remountTime time.Time
}

func newBackupStore(t *testing.T) *backupStore {
	return &backupStore{t: t, directory: filepath.Join(t.TempDir(), "backup")}
}

func (s *backupStore) getURL() string { return "file://" + s.directory }

// unmountDirectory hides the store until remount is called, at most for maxStoreOutage.
func (s *backupStore) unmountDirectory() (remount func()) {
	s.setUnmounted(true)
	timer := time.AfterFunc(maxStoreOutage, func() { s.setUnmounted(false) })
	s.t.Cleanup(func() { timer.Stop() })
	return func() {
		timer.Stop()
		s.setUnmounted(false)
	}
}

func (s *backupStore) setUnmounted(isUnmounted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch hidden := s.directory + ".unmounted"; {
	case isUnmounted == s.isUnmounted:
	case isUnmounted:
		assert.NoError(s.t, errors.Join(os.Rename(s.directory, hidden), os.Mkdir(s.directory, 0o700)))
	default:
		assert.NoError(s.t, os.Remove(s.directory), "a node has written to the empty mount point")
		assert.NoError(s.t, os.Rename(hidden, s.directory))
		s.remountTime = time.Now()
	}
	s.isUnmounted = isUnmounted
}

// wasUnmountedSince also covers the backupDelay after an outage.
func (s *backupStore) wasUnmountedSince(startTime time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isUnmounted || startTime.Before(s.remountTime.Add(backupDelay))
}
