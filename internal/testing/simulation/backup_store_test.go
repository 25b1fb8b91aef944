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

// backupStore is a real directory. It is safe for concurrent use.
type backupStore struct {
	t         *testing.T
	directory string

	mutex         sync.Mutex
	isUnmounted   bool
	outageCount   int
	lastOutageEnd time.Time
}

func newBackupStore(t *testing.T) *backupStore {
	return &backupStore{t: t, directory: filepath.Join(t.TempDir(), "backup")}
}

func (s *backupStore) getURL() string { return "file://" + s.directory }

// listFaultKinds returns faults of which each ends after at most maxStoreOutage.
func (s *backupStore) listFaultKinds() []faultKind {
	return []faultKind{
		{"unmounted store", func(*injector, *Machine) func() {
			s.setUnmounted(true)
			return s.limitOutage(func() { s.setUnmounted(false) })
		}},
		{"unreachable store", func(_ *injector, target *Machine) func() {
			return s.limitOutage(target.DisconnectFromStore())
		}},
		{"slow uploads", func(i *injector, target *Machine) func() {
			return s.limitOutage(target.SlowDownUploads(2 * i.drawDelay()))
		}},
	}
}

func (s *backupStore) limitOutage(repair func()) (end func()) {
	s.addOutages(1)
	end = sync.OnceFunc(func() {
		repair()
		s.addOutages(-1)
	})
	time.AfterFunc(maxStoreOutage, end)
	s.t.Cleanup(end)
	return end
}

func (s *backupStore) addOutages(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outageCount, s.lastOutageEnd = s.outageCount+count, time.Now()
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
	}
	s.isUnmounted = isUnmounted
}

// hadOutageSince also covers the backupDelay after an outage.
func (s *backupStore) hadOutageSince(startTime time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.outageCount > 0 || startTime.Before(s.lastOutageEnd.Add(backupDelay))
}
