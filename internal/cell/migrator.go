package cell

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const (
	// migrationPauseFactor times the duration of a step, and at least minMigrationPause, precedes the next step.
	// That leaves the cell's log to its other writes, which the node's budget does not cover.
	migrationPauseFactor = 4
	minMigrationPause    = 5 * time.Millisecond
	// migrationStepCost is the time in which the voters together apply one step.
	migrationStepCost = 3 * time.Millisecond
)

// migrationLimits keep the delay of the cell's other writes at about 2 ms.
var migrationLimits = index.MigrationLimits{WriteCount: 256, WriteSize: 128 << 10, ScanCount: 16 << 10}

// errMigrationDeferred leaves a span to the next round.
var errMigrationDeferred = fmt.Errorf("%w: the migration of the span is deferred", ownership.ErrRefused)

// migrator orders the rows of a leader's buckets by object key; see index.PlanMigration. Its progress is in
// the store, so any later leader or owner continues it.
type migrator struct {
	config             *Config
	contents           *ContentScanner
	proposeEntry       proposeFunc
	getOwnership       func() *ownership.State
	getLoggedTime      func() time.Duration
	getProtocolVersion func() uint32
}

// run starts a round after each scan of the contents that has counted an unmigrated bucket.
// It returns nil when term ends, and otherwise the error of a read.
func (m *migrator) run(term context.Context) error {
	var handled *peerpb.CellContents
	for concurrent.SleepUntilTick(term, statisticsInterval) {
		contents := m.contents.latest.Load()
		if contents == handled || contents.UnmigratedBucketCount == 0 || m.getProtocolVersion() < peerpb.ProtocolV5 {
			continue
		}
		isComplete, startTime := true, time.Now()
		for _, record := range m.getOwnership().ListOwned() {
			err := m.migrateSpan(term, record.Span)
			if err != nil && !errors.Is(err, errMigrationDeferred) {
				return fmt.Errorf("plan the migration of span %v: %w", record.Span, err)
			}
			isComplete = isComplete && err == nil
		}
		if isComplete {
			handled = contents
			// Rows without an owner would otherwise keep the scan of their bucket running.
			concurrent.Sleep(term, time.Since(startTime))
		}
	}
	return nil
}

func (m *migrator) migrateSpan(term context.Context, span routing.Span) error {
	for remaining := &span; remaining != nil; {
		startTime, state := time.Now(), m.getOwnership()
		step, err := m.planStep(state, *remaining)
		if err != nil {
			return err
		}
		if !step.IsEmpty() && m.proposeStep(state, step).Wait(term) != nil {
			return errMigrationDeferred
		}
		concurrent.Sleep(term, max(migrationPauseFactor*time.Since(startTime), minMigrationPause))
		if m.config.Store.Budget().WaitForWork(term, scheduling.MaintenanceWork, migrationStepCost) != nil {
			return errMigrationDeferred
		}
		remaining = step.Remaining
	}
	return nil
}

// planStep waits for a move, whose journal the steps would lengthen, and for a full disk.
func (m *migrator) planStep(state *ownership.State, span routing.Span) (*index.MigrationStep, error) {
	record := state.FindOwned(span.Start())
	isMoving := slices.ContainsFunc(state.Outgoing, func(m ownership.Outgoing) bool { return m.Span.Overlaps(span) })
	if record == nil || !record.Span.Covers(span) || isMoving || m.config.IsAnyDiskFull() {
		return nil, errMigrationDeferred
	}
	view := m.config.Store.NewBackgroundView()
	defer view.Close()
	elapsedTime := m.getLoggedTime() + record.GetElapsedTimeOffset()
	return index.PlanMigration(view, span, elapsedTime, m.getProtocolVersion(), migrationLimits)
}

// proposeStep applies step only under the state that preceded its view. The cell has then owned
// the span throughout, and no fence covers it.
func (m *migrator) proposeStep(state *ownership.State, step *index.MigrationStep) *Proposal {
	return m.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		if e.state != state {
			return errMigrationDeferred
		}
		return e.evaluator.ApplyMigration(transaction, m.getProtocolVersion(), step)
	})
}
