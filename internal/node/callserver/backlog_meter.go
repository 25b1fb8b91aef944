package callserver

import (
	"math"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// backlogPingID is the ID of no forwarded call.
	backlogPingID       = math.MaxUint64
	backlogPingInterval = 100 * time.Millisecond
	// maxBacklogDelay is the age of an unanswered ping at which a follower asks for a leadership transfer.
	maxBacklogDelay = replicaPingTimeout
)

// backlogMeter measures how long the calls and replies on a proxy's streams wait for bandwidth. Its pings
// wait behind them, but not in a cell's queue. Any reply would answer a ping of the transport.
type backlogMeter struct {
	mutex sync.Mutex
	pings map[*transport.Stream]backlogPing
}

type backlogPing struct {
	sendTime   time.Time
	isAnswered bool
}

// measureDelay returns the age of the unanswered ping on stream. If there is none, it may send one.
func (m *backlogMeter) measureDelay(stream *transport.Stream, now time.Time) time.Duration {
	// The first answer follows a handshake, for which an overloaded node can take seconds.
	if !stream.HasAnswered() {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ping, isFound := m.pings[stream]
	switch age := now.Sub(ping.sendTime); {
	case isFound && !ping.isAnswered:
		return age
	case age < backlogPingInterval:
	case stream.Queue(&callpb.Call{Kind: callpb.Call_PING, Id: backlogPingID}) == nil:
		// The forwarded call flushes the stream.
		m.pings[stream] = backlogPing{sendTime: now}
	}
	return 0
}

func (m *backlogMeter) recordAnswer(stream *transport.Stream) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if ping, isFound := m.pings[stream]; isFound {
		m.pings[stream] = backlogPing{sendTime: ping.sendTime, isAnswered: true}
	}
}

func (m *backlogMeter) removeStream(stream *transport.Stream) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.pings, stream)
}
