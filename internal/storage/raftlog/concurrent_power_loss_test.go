package raftlog

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/storage/faultfs"
)

// crashRecorder keeps the disk after a power loss at each file operation, which it also delays at random.
type crashRecorder struct {
	mutex  sync.Mutex
	random *rand.Rand
	disks  []*faultfs.FS
}

func (r *crashRecorder) recordCrashes(fs *faultfs.FS) {
	fs.SetHook(func() error {
		r.mutex.Lock()
		delay := time.Millisecond << r.random.IntN(8)
		r.mutex.Unlock()
		time.Sleep(delay)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.disks = append(r.disks, fs.LosePower())
		return nil
	})
}

func (r *crashRecorder) takeDisks() (disks []*faultfs.FS) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	disks, r.disks = r.disks, nil
	return disks
}

// addSmallSpares makes rotations frequent, and avoids a crash at each block of a zero-filled file.
func addSmallSpares(t *testing.T, log *Log, count int, random *rand.Rand) {
	for range count {
		sparePath := log.newSparePath()
		require.NoError(t, createZeroedFile(log.fs, sparePath, random.Int64N(minSegmentCapacity), vfs.File.Sync))
		log.spares.addPath(sparePath)
	}
}

// The log is never reopened, so overwrites and resets fall into every step of a rotation or truncation.
func TestPowerLossDuringConcurrentRotationAndTruncationKeepsOldOrNewState(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			fs, random := faultfs.New(seed), rand.New(rand.NewPCG(seed, 0))
			log, err := Create(fs, testDirectory)
			require.NoError(t, err)
			addSmallSpares(t, log, 30, random)
			recorder := &crashRecorder{random: rand.New(rand.NewPCG(seed, 1))}
			recorder.recordCrashes(fs)

			var truncation *backgroundStep
			before := model{terms: []uint64{0}}
			for range 30 {
				if count := random.IntN(len(before.terms)); truncation.isDone() {
					require.NoError(t, truncation.wait())
					index := before.baseIndex + uint64(count)
					before.baseIndex, before.terms = index, before.terms[count:]
					truncation = startBackgroundStep(func() error { return log.Truncate(index) })
				}
				after := before.applyWrite(t, log, random, random.IntN(20))
				for _, disk := range recorder.takeDisks() {
					actual := openLog(t, disk)
					require.True(t, before.matchesLog(t, actual) || after.matchesLog(t, actual), "seed %d", seed)
					require.NoError(t, actual.Close())
				}
				before = after
			}
			require.NoError(t, truncation.wait())
			require.Greater(t, log.segments[0].sequence, uint64(4))
			require.NoError(t, log.Close())
		})
	}
}
