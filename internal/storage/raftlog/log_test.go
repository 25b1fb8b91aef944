package raftlog

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

const testDirectory = "/log"

// newEntry returns an entry whose data follows from its index and term.
func newEntry(index, term uint64) *raftpb.Entry {
	data := bytes.Repeat([]byte{byte(index), byte(term)}, []int{0, 50, 200, 2000, 16000}[(index*7+term)%5])
	return &raftpb.Entry{Index: &index, Term: &term, Data: data}
}

// model is the expected content of a log: terms[i] is the term of entry baseIndex+i.
type model struct {
	baseIndex uint64
	terms     []uint64
	stateTerm uint64
}

func (m model) lastIndex() uint64 { return m.baseIndex + uint64(len(m.terms)) - 1 }

// matchesLog ignores truncated entries, which may reappear.
func (m model) matchesLog(t *testing.T, log *Log) bool {
	if log.LastIndex() != m.lastIndex() || log.HardState().GetTerm() != m.stateTerm {
		return false
	}
	for i, expected := range m.terms {
		if actual, err := log.Term(m.baseIndex + uint64(i)); err != nil || actual != expected {
			return false
		}
	}
	for index := m.baseIndex + 1; index <= m.lastIndex(); {
		entries, err := log.Entries(index, m.lastIndex()+1, 50_000)
		require.NoError(t, err)
		for _, actual := range entries {
			require.Equal(t, index, actual.GetIndex())
			require.True(t, bytes.Equal(newEntry(index, m.terms[index-m.baseIndex]).Data, actual.Data))
			index++
		}
	}
	return true
}

// applyRandomOperation changes log and returns its new model.
func (m model) applyRandomOperation(t *testing.T, log *Log, random *rand.Rand) model {
	if choice := random.IntN(20); choice == 0 || choice >= 4 {
		return m.applyWrite(t, log, random, choice)
	}
	count := random.IntN(len(m.terms))
	m.baseIndex, m.terms = m.baseIndex+uint64(count), m.terms[count:]
	require.NoError(t, log.Truncate(m.baseIndex))
	return m
}

// applyWrite resets log if choice is 0, overwrites a suffix if it is below 8, and otherwise appends.
func (m model) applyWrite(t *testing.T, log *Log, random *rand.Rand, choice int) model {
	if choice == 0 {
		m.baseIndex, m.terms = m.baseIndex+1+random.Uint64N(20), []uint64{m.stateTerm}
		require.NoError(t, log.Reset(m.baseIndex, m.stateTerm))
		return m
	}
	if choice < 8 {
		m.stateTerm++
		m.terms = slices.Clone(m.terms[:1+random.IntN(len(m.terms))])
	}
	for range 1 + random.IntN(3) {
		m.terms = append(m.terms, m.stateTerm)
		log.Append(&raftpb.HardState{Term: &m.stateTerm}, []*raftpb.Entry{newEntry(m.lastIndex(), m.stateTerm)})
	}
	require.NoError(t, commitOrSync(log))
	return m
}

func TestPowerLossBetweenAnyTwoFileOperationsKeepsOldOrNewState(t *testing.T) {
	for seed := range uint64(5) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), faultfs.New(seed)
		log, err := Create(fs, testDirectory)
		require.NoError(t, err)
		before := model{terms: []uint64{0}}
		for range 40 {
			var mu sync.Mutex
			var crashed []*faultfs.FS
			fs.SetHook(func() error {
				mu.Lock()
				defer mu.Unlock()
				crashed = append(crashed, fs.LosePower())
				return nil
			})
			after := before.applyRandomOperation(t, log, random)
			fs.SetHook(nil)
			require.True(t, after.matchesLog(t, log), "seed %d", seed)
			require.NoError(t, log.Close())
			require.True(t, after.matchesLog(t, openLog(t, fs.LosePower())), "seed %d", seed)
			for _, disk := range crashed {
				actual := openLog(t, disk)
				require.True(
					t,
					before.matchesLog(t, actual) || after.matchesLog(t, actual),
					"seed %d: log has entries %d to %d in term %d, expected %v or %v",
					seed,
					actual.FirstIndex(),
					actual.LastIndex(),
					actual.HardState().GetTerm(),
					before,
					after,
				)
			}

			// Continue from one of the crashes, or from the completed operation.
			if len(crashed) > 0 && random.IntN(4) == 0 {
				fs = crashed[random.IntN(len(crashed))]
			}
			log = openLog(t, fs)
			if after.matchesLog(t, log) {
				before = after
			}
		}
	}
}

func openLog(t *testing.T, fs vfs.FS) *Log {
	log, err := Open(fs, testDirectory)
	require.NoError(t, err)
	return log
}

// syncAndSettle makes the sizes of the segments independent of the scheduling of background steps.
func syncAndSettle(t *testing.T, log *Log) {
	target := log.active
	if log.rotation != nil {
		target = log.rotation.next
	}
	log.prepareSpareIfNeeded(target)
	log.awaitBackgroundSteps()
	require.NoError(t, log.Sync())
	log.awaitBackgroundSteps()
}

func createLogWithEntries(t *testing.T, count uint64) (*Log, *faultfs.FS) {
	fs := faultfs.New(1)
	log, err := Create(fs, testDirectory)
	require.NoError(t, err)
	for index := range count {
		log.Append(nil, []*raftpb.Entry{newEntry(index+1, 1)})
		syncAndSettle(t, log)
	}
	return log, fs
}

// recordsOffset is that of a segment of the current format.
var recordsOffset = segmentHeader{Version: formatVersion}.getRecordsOffset()

// listVulnerableOffsets returns the offsets of some bytes that Open cannot restore. Those of the log's last
// record, of slots and of parities have redundancy.
func (l *Log) listVulnerableOffsets(s *segment) []int64 {
	offsets := []int64{0, recordsOffset, recordsOffset + 8, recordsOffset + blockSize - 1}
	for _, entry := range l.index.locations[:len(l.index.locations)-1] {
		if entry.sequence == s.sequence && entry.size > blockSize {
			offsets = append(offsets, int64(entry.getEndOffset())-1)
		}
	}
	return offsets
}

func TestDamageToSyncedDataIsCorruption(t *testing.T) {
	log, fs := createLogWithEntries(t, 13)
	require.Len(t, log.segments, 2)
	for _, damaged := range log.segments {
		for _, offset := range log.listVulnerableOffsets(damaged) {
			require.NoError(t, faultfs.FlipByte(damaged.file, offset))
			_, err := Open(fs, testDirectory)
			require.ErrorIs(t, err, kv.ErrCorruption, "segment %d, offset %d", damaged.sequence, offset)
			require.NoError(t, faultfs.FlipByte(damaged.file, offset))
		}
	}
	require.NoError(t, faultfs.FlipByte(log.segments[0].file, int64(log.index.locations[0].offset)))
	_, err := log.Entries(1, 2, 1)
	require.ErrorIs(t, err, kv.ErrCorruption)
}

func TestMissingFiles(t *testing.T) {
	log, fs := createLogWithEntries(t, 40)
	require.NoError(t, fs.Remove(log.getSegmentPath(2)))
	_, err := Open(fs, testDirectory)
	require.ErrorIs(t, err, kv.ErrCorruption)
	_, err = Open(fs, "/absent")
	require.ErrorIs(t, err, os.ErrNotExist)
	_, err = Create(fs, testDirectory)
	require.ErrorIs(t, err, os.ErrExist)
}

func TestMissingLastSegmentIsCorruption(t *testing.T) {
	log, fs := createLogWithEntries(t, 40)
	last := log.segments[len(log.segments)-1]
	for name, disk := range map[string]vfs.FS{"after a power loss": fs.LosePower(), "after a kill": fs} {
		require.NoError(t, disk.Remove(log.getSegmentPath(last.sequence)))
		for range 2 { // A failed Open must leave the evidence.
			_, err := Open(disk, testDirectory)
			require.ErrorIs(t, err, kv.ErrCorruption, name)
		}
	}
}

func TestRecycledSegmentsBoundDiskUsageAndHideOldRecords(t *testing.T) {
	fs := vfs.NewMem()
	log, err := Create(fs, testDirectory)
	require.NoError(t, err)
	const lastIndex = 200
	for index := uint64(1); index <= lastIndex; index++ {
		log.Append(nil, []*raftpb.Entry{{Index: &index, Data: make([]byte, 100<<10)}})
		require.NoError(t, log.Sync())
		require.NoError(t, log.Truncate(index-1))
	}
	_, err = log.Entries(lastIndex-1, lastIndex, 1)
	require.ErrorIs(t, err, raft.ErrCompacted)
	require.NoError(t, log.Close())

	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	require.Len(t, names, 3, "expected a segment, a spare and the marker")
	require.EqualValues(t, lastIndex, openLog(t, fs).LastIndex())
}

func TestLogOnRealDiskSurvivesReopening(t *testing.T) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	log, err := Create(vfs.Default, directory)
	require.NoError(t, err)
	expected := model{terms: []uint64{0}}
	for range 10 {
		for range 20 {
			expected = expected.applyRandomOperation(t, log, random)
			require.True(t, expected.matchesLog(t, log))
		}
		require.NoError(t, log.Close())
		log, err = Open(vfs.Default, directory)
		require.NoError(t, err)
		require.True(t, expected.matchesLog(t, log))
	}
	require.NoError(t, log.Close())
}

func TestFailedSyncIsNotVisible(t *testing.T) {
	log, fs := createLogWithEntries(t, 1)
	fs.SetFull(true)
	log.Append(nil, []*raftpb.Entry{newEntry(2, 1)})
	require.ErrorIs(t, log.Sync(), syscall.ENOSPC)
	require.EqualValues(t, 1, log.LastIndex())
}

// The payload gets a valid checksum, so that it reaches the operation decoder.
func FuzzApplySegment(f *testing.F) {
	f.Add(newEntryOperation(&raftpb.Entry{Index: new(uint64(1)), Data: []byte("data")}).appendTo(nil), []byte("tail"))
	f.Fuzz(func(t *testing.T, payload, tail []byte) {
		content := append(make([]byte, headerSize+recordHeaderSize), payload...)
		finishRecord(content[headerSize:], 0)
		content = append(content, tail...)
		var index logIndex
		if _, err := index.applySegment(&segment{extent: extent{size: headerSize}}, content); err != nil {
			require.ErrorIs(t, err, kv.ErrCorruption)
		}
		for _, location := range index.locations {
			require.Equal(t, location.checksum, ComputeChecksum(content[location.offset:][:location.size]))
		}
	})
}
