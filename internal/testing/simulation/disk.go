package simulation

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/storage/faultfs"
)

const meanLogSyncDuration = 2 * time.Millisecond

// delayLogSyncs makes the syncs of Raft logs take time, so that messages overtake
// them and a power loss finds unsynced entries. Other operations stay instantaneous:
// Pebble holds a mutex during some, and a goroutine that waits for a mutex stops the
// simulated clock.
func (m *Machine) delayLogSyncs() vfs.FS {
	delay := errorfs.RandomLatency(nil, meanLogSyncDuration, m.region.Random.Int64(), 0)
	return errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync
		path := operation.Path + "/"
		if isSync && (strings.Contains(path, "/log/") || strings.Contains(path, "/journal/")) {
			time.Sleep(time.Duration(m.extraSyncDuration.Load()))
			return delay.MaybeError(operation)
		}
		return nil
	}))
}

// SlowDownSyncs adds duration to each sync of a Raft log until restore is called.
func (m *Machine) SlowDownSyncs(duration time.Duration) (restore func()) {
	m.extraSyncDuration.Store(int64(duration))
	return func() { m.extraSyncDuration.Store(0) }
}

// SlowDownAllSyncs is SlowDownSyncs on every machine.
func (r *Region) SlowDownAllSyncs(duration time.Duration) (restore func()) {
	for _, machine := range r.Machines {
		machine.SlowDownSyncs(duration)
	}
	return func() { r.SlowDownAllSyncs(0) }
}

// Disk returns the current disk. A power loss replaces it with one without faults.
func (m *Machine) Disk() *faultfs.FS { return m.disk }

// ReplaceDisk powers the machine off and gives it another disk.
func (m *Machine) ReplaceDisk(disk *faultfs.FS) {
	PowerOff(m)
	m.disk = disk
}

// WipeDisk powers the machine off and gives it an empty disk.
func (m *Machine) WipeDisk() { m.ReplaceDisk(faultfs.New(m.region.Random.Uint64())) }

// StallDisk blocks the running node's writes and syncs until it stops or resume is called.
func (m *Machine) StallDisk() (resume func()) {
	if !m.IsRunning() {
		return func() {}
	}
	m.process.resumeDisk()
	m.process.resumeDisk = sync.OnceFunc(m.disk.Stall())
	return m.process.resumeDisk
}

// FillDisk leaves no free space until the machine loses power or free is called.
func (m *Machine) FillDisk() (free func()) {
	disk := m.disk
	disk.SetFull(true)
	return func() { disk.SetFull(false) }
}

// CorruptDisk powers the machine off and inverts one byte of a random file, if there is one.
func (m *Machine) CorruptDisk() {
	PowerOff(m)
	t, random := m.region.t, m.region.Random
	paths := m.listNonemptyFiles("/")
	if len(paths) == 0 {
		return
	}
	path := paths[random.IntN(len(paths))]
	file, err := m.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	// Preallocated space holds no data.
	offset := random.IntN(max(1, len(bytes.TrimRight(content, "\x00"))))
	m.region.logger.Info("corrupting file", "node", m.Name, "path", path, "offset", offset)
	_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func (m *Machine) listNonemptyFiles(directory string) (paths []string) {
	names, err := m.disk.List(directory)
	require.NoError(m.region.t, err)
	slices.Sort(names)
	for _, name := range names {
		path := m.disk.PathJoin(directory, name)
		info, err := m.disk.Stat(path)
		require.NoError(m.region.t, err)
		if info.IsDir() {
			paths = append(paths, m.listNonemptyFiles(path)...)
		} else if info.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}
