package replicahost

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/node/markwitness"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	// The quarantine doubles from minQuarantine with each consecutive failure.
	minQuarantine = 250 * time.Millisecond
	maxQuarantine = 8 * time.Second
	// diskFullQuarantine is constant, because the replica is not at fault.
	diskFullQuarantine = time.Second
	// stableRunDuration is how long a replica must run for earlier failures to be forgotten.
	stableRunDuration = time.Minute
	// controlLeaderDelayAllowance is several times the delay of a round with 1,000 nodes on one core.
	controlLeaderDelayAllowance = 250 * time.Millisecond
)

// hostedReplica is one replica directory, and the goroutines that supervise it.
type hostedReplica struct {
	host   *Host
	name   datadir.ReplicaName
	logger *slog.Logger
	// isStored is true if the directory existed when the process started, and so
	// could be an old copy.
	isStored bool

	// runContext ends when the replica must never run again.
	runContext context.Context
	// exportContext is the parent of runContext. It outlasts runContext only for a removed
	// replica, whose store stays open for running exports until something needs it closed.
	exportContext context.Context
	// stopRunning ends both contexts, and stopAsRemoved only runContext.
	stopRunning, stopAsRemoved context.CancelFunc
	// replayed is closed after the first attempt to open the replica, and
	// stopped when neither it nor a predecessor has open files any more.
	replayed, stopped  chan struct{}
	predecessorStopped <-chan struct{}
	// released is closed with stopped, or earlier if a removed replica waits only for exports.
	released     chan struct{}
	markReleased func()
	// inspectionDue makes the monitor inspect the cell before its next tick.
	inspectionDue chan struct{}
	// startup is nil unless the process started with the replica.
	startup *startupReplays
	// waitingTasks passes a task to a replica that waits for admission.
	waitingTasks chan func(*replica.Replica)

	// admitted ends when witnesses have accepted the replica's data directory.
	admitted      context.Context
	admit         context.CancelFunc
	gate          restartGate
	markWitnesses *markwitness.Client
	// isUnverifiedCopy is true until a replica on copied files has caught up. See copied_files.go.
	isUnverifiedCopy atomic.Bool
	// fullDiskStatus is the latest status if a voter had a full disk then, and otherwise nil.
	fullDiskStatus atomic.Pointer[peerpb.ReplicaStatus]
	diskBytes      atomic.Uint64
	// replacementCount counts the runs that ended by installing a snapshot.
	replacementCount atomic.Uint64
	// manifestSlot serializes writes of the manifest. It is also held while the
	// host forgets the replica, after which another may have the same directory name.
	manifestSlot *semaphore.Weighted

	mutex sync.Mutex
	// manifest is replaced and never modified. It may be ahead of its file.
	manifest *peerpb.ReplicaManifest
	instance *instance
	// failure is why the latest run ended, or nil while instance is set.
	failure      error
	failureCount uint32
	scrubReport  *peerpb.ScrubReport
}

// instance is one run of a replica that votes and answers.
type instance struct {
	*hostedReplica
	// ctx ends with the run.
	ctx       context.Context
	replica   *replica.Replica
	store     *storage.Store
	startTime time.Time
	// storeUsers is acquired by whoever uses store from outside the run.
	storeUsers *semaphore.Weighted
	snapshots  *snapshotState
	damage     *damageState
}

// maxStoreUserCount only needs to exceed the number of concurrent RPCs.
const maxStoreUserCount = 1 << 30

func (h *Host) newHostedReplica(name datadir.ReplicaName, manifest *peerpb.ReplicaManifest) *hostedReplica {
	r := &hostedReplica{
		host:          h,
		name:          name,
		logger:        h.config.Logger.With("cell", name.Cell, "replica", manifest.ReplicaId),
		replayed:      make(chan struct{}),
		stopped:       make(chan struct{}),
		released:      make(chan struct{}),
		waitingTasks:  make(chan func(*replica.Replica)),
		inspectionDue: make(chan struct{}, 1),
		manifestSlot:  semaphore.NewWeighted(1),
		manifest:      manifest,
		markWitnesses: h.newMarkClient(name.Cell),
	}
	r.markReleased = sync.OnceFunc(func() { close(r.released) })
	r.exportContext, r.stopRunning = context.WithCancel(h.ctx)
	r.runContext, r.stopAsRemoved = context.WithCancel(r.exportContext)
	r.admitted, r.admit = context.WithCancel(h.admitted)
	if manifest.Suspicion != nil {
		r.stopRunning()
	}
	return r
}

func (r *hostedReplica) start() {
	r.host.goroutines.Go(r.superviseInstances)
	r.host.goroutines.Go(r.monitor)
}

// superviseInstances runs the replica, and restarts it after failures that leave its files valid.
func (r *hostedReplica) superviseInstances() {
	defer close(r.stopped)
	defer r.markReleased()
	finishReplay := sync.OnceFunc(func() { close(r.replayed) })
	defer finishReplay()
	if r.predecessorStopped != nil {
		if err := concurrent.WaitForClose(r.host.ctx, r.predecessorStopped); err != nil {
			return
		}
	}
	for r.runContext.Err() == nil {
		err := r.run(finishReplay)
		finishReplay()
		if errors.Is(err, storage.ErrReplaced) {
			r.replacementCount.Add(1)
			r.logger.Info("installed snapshot")
		} else if r.runContext.Err() == nil {
			r.handleFailure(err)
		}
	}
}

// run opens the replica and returns the reason for which it stopped.
func (r *hostedReplica) run(finishReplay func()) (err error) {
	defer func() {
		if value := recover(); value != nil {
			r.logger.Error("replica panicked", "panic", value, "stack", string(debug.Stack()))
			err = fmt.Errorf("%w: %v", replica.ErrPanic, value)
		}
	}()
	files, storeOpenDuration, err := r.openFilesForRun()
	if err != nil {
		return err
	}
	defer files.CloseOrLog(r.logger)

	r.gate.isClosed.Store(r.isStored)
	manifest := r.getManifest()
	exportContext, cancelExports := context.WithCancel(r.exportContext)
	defer cancelExports()
	application := r.host.config.NewApplication(Environment{
		Cell:          r.name.Cell,
		Store:         files.Store,
		ArchiveStore:  r.archiveStore,
		ExportsEnded:  exportContext.Done(),
		IsDiskFull:    r.isCellFull,
		IsAnyDiskFull: func() bool { return r.fullDiskStatus.Load() != nil },
	})
	damage := newDamageState()
	config := replica.Config{
		ReplicaID:    manifest.ReplicaId,
		Descriptor:   manifest.Cell,
		Log:          files.Log,
		Store:        files.Store,
		StateMachine: application,
		Network:      replicaNetwork{r},
		ScrubLimiter: r.host.scrubs.readLimiter,
		Node:         r.host.config.Replicas,
		FinishScrub:  r.rewriteManifest,
		ReportMarks:  r.reportMarks,
		ReportDamage: damage.recordDamage,
		Logger:       r.logger,

		LeaderDelayAllowance: getLeaderDelayAllowance(r.name.Cell),
		FollowersProbeLeader: r.name.Cell == routing.ControlCell,
	}
	var started *replica.Replica
	err = r.runInReplaySlot(func() (err error) {
		started, err = replica.Start(config)
		return err
	})
	if err != nil {
		return err
	}
	defer started.Stop()
	if err := r.checkLogMark(started.Status()); err != nil {
		return err
	}
	defer files.Store.AfterFailure(started.Fail)()
	started.ReportAddress(manifest.ReplicaId, r.host.config.Self.Address)
	finishReplay()
	r.yieldToReplays(storeOpenDuration)

	isAdmitted := r.waitForAdmission(started)
	if isAdmitted {
		defer func() {
			if r.runContext.Err() != nil || errors.Is(started.Err(), replica.ErrRemoved) {
				r.markReleased()
			} else {
				cancelExports() // The next run needs the store.
			}
			application.WaitForExports()
		}()
		r.serveInstance(application, started, files.Store, damage)
	}
	return started.Err()
}

// getLeaderDelayAllowance covers the delay that the control leader's own rounds cause, whichever node leads.
func getLeaderDelayAllowance(cell routing.CellID) time.Duration {
	if cell == routing.ControlCell {
		return controlLeaderDelayAllowance
	}
	return 0
}

// serveInstance connects a started replica to its peers and clients until it fails or must stop.
func (r *hostedReplica) serveInstance(
	application Application, started *replica.Replica, store *storage.Store, damage *damageState,
) {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, cancel := context.WithCancel(r.runContext)
	defer cancel()
	if ctx.Err() != nil {
		return
	}
	storeUsers := semaphore.NewWeighted(maxStoreUserCount)
	running := &instance{r, ctx, started, store, time.Now(), storeUsers, newSnapshotState(), damage}
	r.publishInstance(running)
	helpers.Go(running.runScrubs)
	helpers.Go(running.stopAfterDamage)
	helpers.Go(running.shareTables)
	helpers.Go(running.monitorDiskUsage)
	helpers.Go(running.preloadMetadata)
	helpers.Go(func() {
		_ = concurrent.WaitForClose(ctx, started.Done())
		cancel()
		r.retractInstance(running)
		// Stop fails the calls for which the application may be waiting.
		started.Stop()
		_ = running.storeUsers.Acquire(context.Background(), maxStoreUserCount)
	})
	isOpen := running.openGate()
	if isOpen {
		helpers.Go(running.maintainVoteFloor)
		application.Serve(ctx, started)
	}
}

// useStore runs use while the store is open. It returns false, and does not run
// use, if the run has ended.
func (i *instance) useStore(use func(*storage.Store)) bool {
	if !i.storeUsers.TryAcquire(1) {
		return false
	}
	defer i.storeUsers.Release(1)
	use(i.store)
	return true
}

func (r *hostedReplica) publishInstance(running *instance) {
	r.mutex.Lock()
	r.instance, r.failure = running, nil
	r.mutex.Unlock()
	r.host.network.instances.Store(r.name.Cell, running)
	r.requestInspection()
}

func (r *hostedReplica) retractInstance(running *instance) {
	r.host.network.instances.Delete(r.name.Cell)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.instance, r.failure = nil, running.replica.Err()
	if time.Since(running.startTime) >= stableRunDuration {
		r.failureCount = 0
	}
}

// getInstance returns nil unless the replica is running.
func (r *hostedReplica) getInstance() *instance {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.instance
}

func (r *hostedReplica) handleFailure(err error) {
	isDiskFull := errors.Is(err, syscall.ENOSPC)
	r.mutex.Lock()
	r.failure = err
	if (errors.Is(err, replica.ErrScrubFailed) && atomicfile.IsUnreadable(err)) || errors.Is(err, storage.ErrCrashed) {
		// After a restart, a large store would not read the bad sector or table within stableRunDuration.
		r.failureCount = max(r.failureCount, rebuildFailureCount-1)
	}
	quarantine := diskFullQuarantine
	if !isDiskFull {
		quarantine = min(minQuarantine<<min(r.failureCount, 16), maxQuarantine)
		r.failureCount++
	}
	r.mutex.Unlock()

	switch {
	case errors.Is(err, replica.ErrRemoved):
		r.stopRunning()
		r.requestInspection()
	case errors.Is(err, kv.ErrCorruption) || errors.Is(err, replica.ErrLogBehind):
		r.markSuspectOrLog(&peerpb.Suspicion{Reason: err.Error(), Corrupt: errors.Is(err, kv.ErrCorruption)})
	case errors.Is(err, replica.ErrLogConflict):
		r.markSuspectOrLog(&peerpb.Suspicion{Reason: err.Error(), Conflicting: true})
	default:
		r.logger.Error("replica is quarantined", "error", err, "restart_in", quarantine)
		concurrent.Sleep(r.runContext, quarantine)
	}
}
