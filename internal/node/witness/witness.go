// Package witness lets nodes recognize that a peer runs on an old copy of its
// data directory.
//
// Such a copy passes every checksum, but has forgotten votes and acknowledged
// entries. Each directory therefore has a generation counter, which is synced
// before it is advertised, and other nodes remember the highest generation that
// they have seen, and the process that advertised it. A directory whose history
// lacks that generation of that process has been rolled back, or is a copy that ran elsewhere.
//
// The caller's obligations, in order:
//
//  1. After Open, present Claim to the witnesses without calling Advance.
//     Otherwise a process that crashes repeatedly counts past the evidence.
//  2. If a witness refutes the claim, durably mark the directory's replicas as
//     suspect, then call Renew.
//  3. Call Advance and present the new Claim. Only then may replicas vote.
//  4. Repeat step 3 periodically. The period bounds the age of a copy that the
//     counter cannot reveal. Call Advance only while no answer is awaited.
//
// A Ledger is safe for concurrent use.
package witness

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxRecordCount bounds the file at 64 KiB. It is twice the node count of a
// full region, all of which report to the nodes of the control cell.
const maxRecordCount = 2000

// Claim is what a process asserts about its data directory.
type Claim struct {
	// DirectoryID is random, and shared by all copies of a directory.
	DirectoryID uint64
	// BootID is random for each process.
	BootID uint64
	// StartGeneration is the generation that the process found on disk.
	StartGeneration uint64
	// Generation is the latest synced generation.
	Generation uint64
	// EarlierBoots lists the last processes that advanced the generation, newest first.
	EarlierBoots []Boot
}

// Boot is a process. It wrote the generations after StartGeneration, up to that of its successor.
type Boot struct {
	ID, StartGeneration uint64
}

// maxBootCount bounds Claim.EarlierBoots.
const maxBootCount = 16

// listBoots returns the last processes that advanced the generation, newest first.
func (c Claim) listBoots() []Boot {
	if c.Generation == c.StartGeneration {
		return c.EarlierBoots
	}
	return append([]Boot{{c.BootID, c.StartGeneration}}, c.EarlierBoots[:min(len(c.EarlierBoots), maxBootCount-1)]...)
}

// includesRecord reports whether the directory's history can include witnessed.
func (c Claim) includesRecord(witnessed record) bool {
	if witnessed.Generation > c.Generation {
		return false
	}
	for _, boot := range append([]Boot{{c.BootID, c.StartGeneration}}, c.EarlierBoots...) {
		if witnessed.Generation >= boot.StartGeneration {
			// Any process that never advanced may have presented a start generation.
			return witnessed.Generation == boot.StartGeneration || witnessed.BootID == boot.ID
		}
	}
	return true
}

// record is the highest claim witnessed for one directory.
type record struct {
	DirectoryID, BootID, Generation uint64
	// UpdateSequence is the ledger's write sequence at the last update. The
	// record with the lowest value is evicted first.
	UpdateSequence uint64
}

// Ledger holds a directory's own generation and those that it has witnessed.
type Ledger struct {
	// writeSlot is a semaphore of one that serializes writes to file. It is
	// acquired before mutex, and mutex is not held during I/O.
	writeSlot chan struct{}
	file      *ledgerFile

	mutex    sync.Mutex
	claim    Claim
	records  map[uint64]record
	logMarks map[uint64]LogMark
	// mayLackLogMarks is true if Open found a ledger without completenessMark.
	mayLackLogMarks bool
	// sequence counts the writes that have started. A record is durable if its
	// UpdateSequence is below syncedSequence.
	sequence, syncedSequence uint64
	// writeStartTime is zero between two writes, and writeErr is the result of the latest finished one.
	writeStartTime time.Time
	writeErr       error
}

// Open returns the ledger in directory. If there is no readable ledger, it
// returns a new one and found is false; replicas that exist in such a directory
// cannot be shown to be current.
func Open(fs vfs.FS, directory string) (ledger *Ledger, found bool, err error) {
	file, stored, err := openLedgerFile(fs, directory, "generation")
	if err != nil {
		return nil, false, fmt.Errorf("open generation ledger in %s: %w", directory, err)
	}
	ledger = &Ledger{
		writeSlot: make(chan struct{}, 1),
		file:      file,
		claim:     Claim{DirectoryID: newRandomID(), BootID: newRandomID()},
		records:   map[uint64]record{},
		logMarks:  map[uint64]LogMark{},
	}
	if stored == nil {
		return ledger, false, nil
	}
	ledger.claim.DirectoryID, ledger.claim.EarlierBoots = stored.DirectoryID, stored.boots
	ledger.claim.StartGeneration, ledger.claim.Generation = stored.Generation, stored.Generation
	ledger.sequence, ledger.syncedSequence = stored.Sequence, stored.Sequence
	ledger.loadLogMarks(stored.logMarks)
	for _, witnessed := range stored.records {
		ledger.records[witnessed.DirectoryID] = witnessed
	}
	return ledger, true, nil
}

// Claim returns the claim to present to witnesses.
func (l *Ledger) Claim() Claim {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.claim
}

// Advance increments the generation and syncs it with all witnessed claims.
func (l *Ledger) Advance() error {
	defer l.acquireWriteSlot()()
	next := l.Claim()
	next.Generation++
	return l.write(next)
}

// Sync syncs all witnessed claims without advancing the generation.
func (l *Ledger) Sync() error {
	defer l.acquireWriteSlot()()
	return l.write(l.Claim())
}

// Renew gives the directory a new ID after a rollback. Witnesses keep their
// record of the old ID, so they also refute the next restore of the same copy.
// It deletes the log marks, which are as old as that copy.
func (l *Ledger) Renew() error {
	defer l.acquireWriteSlot()()
	l.mutex.Lock()
	clear(l.logMarks)
	l.mutex.Unlock()
	return l.write(Claim{DirectoryID: newRandomID(), BootID: l.Claim().BootID})
}

// Check returns the generation that refutes a peer's claim, or 0. A claim that a later
// one of the same process has overtaken is refuted too.
func (l *Ledger) Check(claim Claim) (refutingGeneration uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if known := l.records[claim.DirectoryID]; !claim.includesRecord(known) {
		return known.Generation
	}
	return 0
}

// Witness is Check, and records a claim that has advanced and is not refuted. The first
// generation of each peer process is synced before Witness returns; later ones
// are synced by the next Advance.
func (l *Ledger) Witness(claim Claim) (refutingGeneration uint64, err error) {
	l.mutex.Lock()
	known, sequence := l.records[claim.DirectoryID], l.sequence
	isRefuted := !claim.includesRecord(known)
	isRecorded := !isRefuted && claim.Generation > max(known.Generation, claim.StartGeneration)
	if isRecorded {
		l.records[claim.DirectoryID] = record{claim.DirectoryID, claim.BootID, claim.Generation, sequence}
	}
	l.mutex.Unlock()

	switch {
	case isRefuted:
		return known.Generation, nil
	case isRecorded && claim.Generation == claim.StartGeneration+1:
		return 0, l.syncUpdate(sequence)
	}
	return 0, nil
}

// syncUpdate makes a record with the given UpdateSequence durable. Concurrent
// callers share one write.
func (l *Ledger) syncUpdate(updateSequence uint64) error {
	defer l.acquireWriteSlot()()
	if updateSequence < l.syncedSequence {
		return nil
	}
	return l.write(l.Claim())
}

func (l *Ledger) acquireWriteSlot() (release func()) {
	l.writeSlot <- struct{}{}
	return func() { <-l.writeSlot }
}

// write syncs next and addedMarks, and then publishes them. The caller holds writeSlot.
func (l *Ledger) write(next Claim, addedMarks ...LogMark) error {
	l.mutex.Lock()
	l.sequence++
	content := ledgerContent{
		ledgerHeader: ledgerHeader{l.sequence, next.DirectoryID, next.Generation},
		records:      l.trimRecordsLocked(),
		boots:        next.listBoots(),
		logMarks:     l.listLogMarksLocked(addedMarks),
	}
	l.writeStartTime = time.Now()
	l.mutex.Unlock()

	err := l.file.write(content)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writeStartTime, l.writeErr = time.Time{}, err
	if err != nil {
		return fmt.Errorf("write generation %d: %w", next.Generation, err)
	}
	l.claim, l.syncedSequence = next, content.Sequence
	for _, mark := range addedMarks {
		l.logMarks[mark.Cell] = mark
	}
	return nil
}

// CheckWrites returns an error if the latest write has failed, or the current one has taken timeout.
func (l *Ledger) CheckWrites(timeout time.Duration) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if duration := time.Since(l.writeStartTime); !l.writeStartTime.IsZero() && duration >= timeout {
		return fmt.Errorf("a write has been stalled for %v", duration.Round(time.Second))
	}
	return l.writeErr
}

// trimRecordsLocked evicts records beyond maxRecordCount and returns the rest.
func (l *Ledger) trimRecordsLocked() []record {
	records := slices.Collect(maps.Values(l.records))
	if len(records) <= maxRecordCount {
		return records
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(b.UpdateSequence, a.UpdateSequence) })
	for _, evicted := range records[maxRecordCount:] {
		delete(l.records, evicted.DirectoryID)
	}
	return records[:maxRecordCount]
}

// Close closes the ledger's files. No other call may be in progress.
func (l *Ledger) Close() error { return l.file.close() }

func newRandomID() uint64 {
	var id [8]byte
	rand.Read(id[:])
	return binary.BigEndian.Uint64(id[:])
}
