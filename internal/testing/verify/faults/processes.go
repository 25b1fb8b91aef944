package faults

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	// A fault lasts long enough, most of the time, to cause an election.
	minFaultDuration, maxFaultDuration = 200 * time.Millisecond, 3 * time.Second
	// One in longFaultPeriod lasts so long that a call which waits for its end fails.
	longFaultDuration = client.DefaultCallTimeout + time.Second
	longFaultPeriod   = 4
	// Neither of these may fail a call.
	regionPauseDuration, slowSyncDelay = 2 * time.Second, time.Second
)

func (f *fault) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(f.random.Int64N(int64(maximum-minimum)))
}

func (f *fault) holdFault(ctx context.Context) error {
	duration := f.drawDuration(minFaultDuration, maxFaultDuration)
	if f.random.IntN(longFaultPeriod) == 0 {
		duration = longFaultDuration
	}
	concurrent.Sleep(ctx, duration)
	return ctx.Err()
}

// holdLongFault always lasts so long that a call which waits for its end fails.
func holdLongFault(ctx context.Context) error {
	concurrent.Sleep(ctx, longFaultDuration)
	return ctx.Err()
}

// restartAfter kills the target, runs action and starts the target.
func (f *fault) restartAfter(action func() error) error {
	f.processes.RLock()
	defer f.processes.RUnlock()
	f.target.Kill()
	return errors.Join(action(), f.target.Start())
}

func (f *fault) killNode(ctx context.Context) error {
	return f.restartAfter(func() error { return f.holdFault(ctx) })
}

func (f *fault) pauseNode(ctx context.Context) error {
	f.processes.RLock()
	defer f.processes.RUnlock()
	return errors.Join(f.target.Signal(syscall.SIGSTOP), f.holdFault(ctx), f.target.Signal(syscall.SIGCONT))
}

func (f *fault) pauseAllNodes(ctx context.Context) error {
	err := devcluster.SignalAll(syscall.SIGSTOP, f.Region.Nodes...)
	concurrent.Sleep(ctx, regionPauseDuration)
	return errors.Join(err, ctx.Err(), devcluster.SignalAll(syscall.SIGCONT, f.Region.Nodes...))
}

func (f *fault) slowDownAllDisks(ctx context.Context) error {
	return f.Rules.ApplyDuring(Rules{SyncDelay: slowSyncDelay}, func() error { return holdLongFault(ctx) })
}

func (f *fault) cutRegionPower(context.Context) error {
	f.processes.Lock()
	defer f.processes.Unlock()
	devcluster.TerminateAll(PowerLossSignal, f.Region.Nodes...)
	return devcluster.StartAll(f.Region.Nodes...)
}

func (f *fault) partitionNode(ctx context.Context) error {
	return f.holdRules(ctx, Rules{BlockedLinks: f.chooseLinks()})
}

func (f *fault) partitionNodeOneWay(ctx context.Context) error {
	keepsOutgoing := f.random.IntN(2) == 0
	isKept := func(link Link) bool { return (link.From == f.target.Address) == keepsOutgoing }
	return f.holdRules(ctx, Rules{BlockedLinks: slices.DeleteFunc(f.chooseLinks(), isKept)})
}

// deposeNode cuts the target off from the other nodes and closes its connections. Their
// replicas then replace its leaders at once, while those lead on until their own timeout.
func (f *fault) deposeNode(ctx context.Context) error {
	links := ListLinks([]string{f.target.Address}, f.Region.Endpoints())
	return f.holdRules(ctx, Rules{BlockedLinks: links, ResetLinks: links})
}

// chooseLinks returns the links between the target and all other nodes or about half
// of them. In half of the cases it adds the links to the clients.
func (f *fault) chooseLinks() []Link {
	peers := f.Region.Endpoints()
	if f.random.IntN(3) == 0 {
		peers = slices.DeleteFunc(peers, func(string) bool { return f.random.IntN(2) == 0 })
	}
	if f.random.IntN(2) == 0 {
		peers = append(peers, ClientAddress)
	}
	return ListLinks([]string{f.target.Address}, peers)
}

func (f *fault) holdRules(ctx context.Context, rules Rules) error {
	f.Logger.Debug("blocking links", "links", rules.BlockedLinks)
	return f.Rules.ApplyDuring(rules, func() error { return f.holdFault(ctx) })
}
