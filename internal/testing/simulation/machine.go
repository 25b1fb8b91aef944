package simulation

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/node"
	"github.com/vokara/cellindex/internal/storage/blob"
	"github.com/vokara/cellindex/internal/storage/faultfs"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

const (
	dataDirectory   = "/data"
	cacheSizeBytes  = 8 << 20
	shutdownTimeout = 5 * time.Second
)

// Machine has a disk and a wall clock, which outlive the node processes that run on it.
type Machine struct {
	// Name is that of both the node and its host.
	Name string

	region        *Region
	rack, zone    string
	isControlOnly bool
	disk          *faultfs.FS
	// These three hold a time.Duration.
	clockOffset, extraSyncDuration, extraUploadDuration atomic.Int64
	isStoreUnreachable                                  atomic.Bool
	isStoreFull, refusesDeletions                       atomic.Bool
	// resumed is nil or closed, except while the process is paused.
	resumed atomic.Pointer[chan struct{}]
	// callPause is nil unless Region.ScheduleLeaderPause has set it.
	callPause atomic.Pointer[LeaderPause]
	// isCutOff is set while that pause lasts.
	isCutOff bool
	// process is nil unless the node is running.
	process *process
}

// process is one run of a node.
type process struct {
	node     *node.Node
	endpoint *faultnet.Endpoint
	hasEnded *atomic.Bool
	// resumeDisk ends a stall, if there is one.
	resumeDisk func()
	// losePower returns what the disk held at its first call. Any goroutine may call it.
	losePower func() *faultfs.FS
}

func (m *Machine) getAddress() string { return m.Name + ":7001" }

// IsRunning reports whether the node has been started and not stopped.
func (m *Machine) IsRunning() bool { return m.process != nil }

// Start starts the node, unless it is running or an injected disk error prevents it.
func (m *Machine) Start() {
	if m.IsRunning() {
		return
	}
	disk, endpoint, hasEnded := m.disk, m.region.Network.NewEndpoint(m.Name), new(atomic.Bool)
	started, err := node.Start(node.Config{
		Name:            m.Name,
		Rack:            m.rack,
		Zone:            m.zone,
		ListenAddress:   m.getAddress(),
		DataDirectory:   dataDirectory,
		JoinAddresses:   m.region.listAddresses(),
		ControlOnly:     m.isControlOnly,
		CacheSizeBytes:  cacheSizeBytes,
		Logger:          m.region.logger,
		AuditOutput:     io.Discard,
		FS:              m.delayLogSyncs(),
		Network:         endpoint,
		WallClock:       func() time.Time { return time.Now().Add(time.Duration(m.clockOffset.Load())) },
		BeforeTick:      m.waitUntilResumed,
		InterceptCall:   m.interceptCall,
		WrapBackupStore: func(store blob.Store) blob.Store { return storeConnection{store, m, hasEnded} },
	})
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) {
		m.region.logger.Warn("node failed to start", "node", m.Name, "error", err)
		return
	}
	require.NoError(m.region.t, err, "start %s", m.Name)
	m.process = &process{node: started, endpoint: endpoint, hasEnded: hasEnded, resumeDisk: func() {}}
	m.process.losePower = sync.OnceValue(func() *faultfs.FS {
		// In this order, the node cannot acknowledge a write that the copy lacks.
		endpoint.PowerOff()
		hasEnded.Store(true)
		return disk.LosePower()
	})
}

// Shutdown stops the node as SIGTERM does. Like Kill and PowerOff, it does nothing
// unless the node is running.
func (m *Machine) Shutdown() {
	if m.IsRunning() {
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		m.process.resumeDisk()
		m.logStopError(m.process.node.Shutdown(ctx))
		m.Kill()
	}
}

// Kill closes the node's connections without notice, and keeps its unsynced writes.
func (m *Machine) Kill() {
	if m.IsRunning() {
		m.process.endpoint.Close()
		m.process.hasEnded.Store(true)
		m.process.resumeDisk()
		m.logStopError(m.process.node.Close())
		m.process = nil
	}
}

// logStopError does not fail the test, because a disk fault may be active.
func (m *Machine) logStopError(err error) {
	if err != nil {
		m.region.logger.Warn("node stopped with an error", "node", m.Name, "error", err)
	}
}

// PowerOff stops machines at the same instant. Their connections go silent, and
// their disks lose some or all unsynced writes.
func PowerOff(machines ...*Machine) {
	for _, machine := range machines {
		if machine.IsRunning() {
			machine.disk = machine.process.losePower()
		}
	}
	for _, machine := range machines {
		machine.Kill()
	}
}

// SchedulePowerLoss makes the running victims lose power just before the disk of m
// performs its operationNumber-th further modification or sync. It then closes the
// returned channel, and the caller must pass the victims to PowerOff.
func (m *Machine) SchedulePowerLoss(operationNumber int, victims ...*Machine) <-chan struct{} {
	var processes []*process
	for _, victim := range victims {
		if victim.IsRunning() {
			processes = append(processes, victim.process)
		}
	}
	occurred := make(chan struct{})
	var operationCount atomic.Int64
	m.disk.SetHook(func() error {
		currentNumber := operationCount.Add(1)
		if currentNumber == int64(operationNumber) {
			for _, victim := range processes {
				victim.losePower()
			}
			close(occurred)
		}
		return nil
	})
	return occurred
}

// PauseAll stops the ticks of every node's replicas, its disk and its connections until resume is called.
// Unlike SIGSTOP, it lets the other timers of the nodes expire meanwhile.
func (r *Region) PauseAll() (resume func()) {
	resumed := make(chan struct{})
	var resumeParts []func()
	for _, machine := range r.Machines {
		if machine.IsRunning() {
			machine.resumed.Store(&resumed)
			resumeParts = append(resumeParts, machine.StallDisk(), machine.process.endpoint.Pause())
		}
	}
	return func() {
		for _, resumePart := range resumeParts {
			resumePart()
		}
		close(resumed)
	}
}

func (m *Machine) waitUntilResumed() {
	if resumed := m.resumed.Load(); resumed != nil {
		<-*resumed
	}
}

// StepClock makes the wall clock differ from the true time by offset until restore is called.
func (m *Machine) StepClock(offset time.Duration) (restore func()) {
	m.clockOffset.Store(int64(offset))
	return func() { m.clockOffset.Store(0) }
}
