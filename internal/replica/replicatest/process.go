package replicatest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// process is a node between a start and a crash. Like a real node, it opens its
// files and starts its replica again after each installation of a snapshot.
type process struct {
	endpoint
	engine     *storage.Engine
	journal    *raftlog.Journal
	ctx        context.Context
	cancel     context.CancelFunc
	supervisor sync.WaitGroup
	run        atomic.Pointer[replicaRun]
}

// replicaRun is a replica from its start until its files are closed.
type replicaRun struct {
	replicaFiles
	replica *replica.Replica
	// users counts the goroutines that use the store, besides the replica's own.
	// It grows only under Group.mu, while isClosing is false.
	users     sync.WaitGroup
	isClosing bool
}

type replicaFiles struct {
	log   *raftlog.Log
	store *storage.Store
}

func (f replicaFiles) close() error { return errors.Join(f.log.Close(), f.store.Close()) }

func (n *Node) newProcess() *process {
	p := &process{
		endpoint: endpoint{n, n.disk, n.Member().Address},
		engine:   storage.NewEngine(storage.EngineConfig{FS: n.disk, CacheSize: cacheSize}),
	}
	p.journal = raftlog.OpenJournal(raftlog.JournalConfig{
		FS: n.disk, Directory: journalDirectory, Loop: scheduling.NewLoop(), IsEnabled: func() bool { return true },
		ListLogs: func() ([]string, error) { return []string{logDirectory}, nil },
		Logger:   slog.New(slog.DiscardHandler),
	})
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

func (p *process) stop() {
	p.cancel()
	p.supervisor.Wait()
	p.engine.Close()
	assert.NoError(p.node.group.t, p.journal.Close())
}

func (p *process) openFiles() (files replicaFiles, err error) {
	files.log, err = raftlog.OpenWithOptions(p.disk, logDirectory, raftlog.OpenOptions{Journal: p.journal})
	if err != nil {
		return files, err
	}
	files.store, err = p.engine.Open(storeDirectory)
	return files, err
}

func (p *process) startRun() error {
	files, err := p.openFiles()
	if err != nil {
		return err
	}
	node, options := p.node, p.node.group.options
	node.store.Store(files.store)
	config := replica.Config{
		ReplicaID: node.replicaID, Descriptor: node.descriptor, Log: files.log, Store: files.store,
		StateMachine: StatelessMachine{}, Network: p.endpoint,
	}
	config.Node = replica.NodeConfig{Congestion: &scheduling.CongestionMeter{}, Loop: options.Loop}
	if options.GetQueueDelay != nil {
		config.Node.GetQueueDelay = func(routing.CellID) time.Duration { return options.GetQueueDelay(node) }
	}
	if options.GetDiskMeter != nil {
		config.Node.Disk = options.GetDiskMeter(node)
	}
	if options.NewStateMachine != nil {
		config.StateMachine = options.NewStateMachine(node)
	}
	started, err := replica.Start(config)
	if err != nil {
		return errors.Join(err, files.close())
	}
	p.run.Store(&replicaRun{replicaFiles: files, replica: started})
	return nil
}

func (p *process) superviseRuns() {
	for {
		p.serveRun(p.run.Load())
		if p.ctx.Err() != nil || !assert.NoError(p.node.group.t, p.startRun(), p.node.Name) {
			return
		}
		p.node.installedSnapshotCount.Add(1)
	}
}

// serveRun closes run when a snapshot has replaced its store, or when the process stops.
func (p *process) serveRun(run *replicaRun) {
	group := p.node.group
	ctx, cancel := context.WithCancel(group.ctx)
	if serve := group.options.Serve; serve != nil {
		run.users.Go(func() { serve(ctx, p.node, run.replica) })
	}
	_ = concurrent.WaitForClose(p.ctx, run.replica.Done())
	if !errors.Is(run.replica.Err(), storage.ErrReplaced) {
		<-p.ctx.Done() // The test may inspect the store of a failed replica.
	}
	cancel()
	run.replica.Stop()
	group.mu.Lock()
	run.isClosing = true
	group.mu.Unlock()
	run.users.Wait()
	assert.NoError(group.t, run.close(), p.node.Name)
}

// useRun keeps the node's store open during use.
func (n *Node) useRun(use func(*process, *replicaRun) error) error {
	process, run := n.acquireRun()
	if run == nil {
		return fmt.Errorf("%s is down", n.Name)
	}
	defer run.users.Done()
	return use(process, run)
}

func (n *Node) acquireRun() (*process, *replicaRun) {
	n.group.mu.Lock()
	defer n.group.mu.Unlock()
	process := n.process.Load()
	if process == nil || process.run.Load().isClosing {
		return nil, nil
	}
	run := process.run.Load()
	run.users.Add(1)
	return process, run
}
