package simulation

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// resumedCallTimeout replaces the timeout of a held call, which a process that pauses just before it has yet to start.
const resumedCallTimeout = 3 * time.Second

// LeaderPause stops the control cell's leader between two of its calls to other nodes.
type LeaderPause struct {
	region          *Region
	machine         *Machine
	isTrigger       func(request proto.Message) bool
	paused, resumed chan struct{}
	heal            func()

	mutex        sync.Mutex
	heldRequests []proto.Message
}

// ScheduleLeaderPause holds the first call of the current control leader to a NodeService that
// satisfies isTrigger, and every later one. Calls of isTrigger do not overlap.
func (r *Region) ScheduleLeaderPause(isTrigger func(request proto.Message) bool) *LeaderPause {
	p := &LeaderPause{
		region: r, machine: r.findControlLeader(), isTrigger: isTrigger, heal: func() {},
		paused: make(chan struct{}), resumed: make(chan struct{}),
	}
	p.machine.callPause.Store(p)
	r.t.Cleanup(p.Resume)
	return p
}

// WaitUntilPaused returns the held requests once it has cut the leader off, so that another is elected.
func (p *LeaderPause) WaitUntilPaused() []proto.Message {
	select {
	case <-p.paused:
	case <-time.After(RecoveryTimeout):
		p.region.t.Fatalf("%s made no call that triggers the pause within %v", p.machine.Name, RecoveryTimeout)
	}
	p.heal, p.machine.isCutOff = p.region.Isolate(p.machine), true
	time.Sleep(pollInterval) // The concurrent calls arrive.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.heldRequests)
}

// Resume reconnects the leader and sends the held calls. Repeating it has no effect.
func (p *LeaderPause) Resume() {
	if p.machine.callPause.CompareAndSwap(p, nil) {
		p.heal()
		p.machine.isCutOff = false
		close(p.resumed)
	}
}

func (p *LeaderPause) holdsCall(method string, request proto.Message) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isFirst := len(p.heldRequests) == 0
	isNodeCall := strings.HasPrefix(method, "/"+peerpb.NodeService_ServiceDesc.ServiceName)
	if !isNodeCall || (isFirst && !p.isTrigger(request)) {
		return false
	}
	if p.heldRequests = append(p.heldRequests, request); isFirst {
		close(p.paused)
	}
	return true
}

func (m *Machine) interceptCall(
	ctx context.Context, method string, request, reply any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	pause := m.callPause.Load()
	if pause == nil || !pause.holdsCall(method, request.(proto.Message)) {
		return invoke(ctx, method, request, reply, connection, options...)
	}
	<-pause.resumed
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), resumedCallTimeout)
	defer cancel()
	return invoke(ctx, method, request, reply, connection, append(slices.Clip(options), grpc.WaitForReady(true))...)
}
