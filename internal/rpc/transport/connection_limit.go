package transport

import (
	"cmp"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/descriptors"
)

const (
	// minIdleDuration exceeds handshakeTimeout, and the intervals at which a client polls the routing map and pings
	// a node that owes a reply.
	minIdleDuration = 10 * time.Second
	// idleSearchInterval bounds the time that searches for idle connections take.
	idleSearchInterval = time.Second
	// One search closes up to 1/evictionDivisor of the connections.
	evictionDivisor = 4

	// 1/provisionalDivisor of a node's limit, and at most maxProvisionalCount, is for provisional connections.
	provisionalDivisor  = 16
	maxProvisionalCount = 256
	// A provisional connection yields its descriptor to a new one after this silence, or after handshakeTimeout.
	maxProvisionalIdleDuration = 250 * time.Millisecond
)

// connectionClass decides which connections yield their descriptors.
type connectionClass int32

const (
	// A provisional connection was accepted beyond the limit of clients, in case it belongs to a peer.
	provisionalClass connectionClass = iota
	// clientClass includes the connections within that limit whose caller is not known yet.
	clientClass
	// peerClass is for nodes and operators.
	peerClass
	closedClass
)

// connectionLimitError is a temporary net.Error, after which a server repeats Accept.
type connectionLimitError struct{}

func (connectionLimitError) Error() string {
	return "too many connections: the remaining file descriptors are reserved; raise the limit (ulimit -Hn)"
}
func (connectionLimitError) Timeout() bool   { return false }
func (connectionLimitError) Temporary() bool { return true }

func isConnectionLimitRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*RefusedError](err)
	return isRefusal && refusal.Reason == connectionLimitError{}.Error()
}

// ConnectionLimiter keeps the accepted connections within the descriptors that the process does not need
// otherwise. A peer displaces a client, and a client only an idle connection. See journal/bugs/descriptor-limit.md.
type ConnectionLimiter struct {
	// getLimit returns the number of connections that leaves reservedCount descriptors.
	getLimit      func(reservedCount int) int
	reservedCount atomic.Int64
	acceptsPeers  bool
	origin        time.Time

	// mutex guards the fields below. Release it with closeEvictedAndUnlock.
	mutex sync.Mutex
	// connections is indexed by connectionClass.
	connections    [closedClass]map[*limitedConn]bool
	evicted        []*limitedConn
	idleSearchTime time.Time
	// logRefusal may be nil.
	logRefusal func(error)
}

// NewConnectionLimiter returns the limiter for all listeners of a process that only clients call.
func NewConnectionLimiter() *ConnectionLimiter {
	return &ConnectionLimiter{
		getLimit:    descriptors.GetConnectionLimit,
		origin:      time.Now(),
		connections: [...]map[*limitedConn]bool{{}, {}, {}},
	}
}

// ReserveDescriptors sets the number of descriptors that the process needs for files and for the connections
// that it dials. It closes the connections of clients that hold any of those, even active ones.
func (l *ConnectionLimiter) ReserveDescriptors(count int) {
	l.reservedCount.Store(int64(count))
	l.mutex.Lock()
	defer l.closeEvictedAndUnlock()
	l.evictExcessClientsLocked()
}

// LimitListener returns a listener that, at the limit, closes idle connections and leaves new ones in the backlog
// of source. An http.Server that serves it needs TrackHTTPCalls. Call it before any listener of l accepts.
func (l *ConnectionLimiter) LimitListener(source net.Listener) net.Listener {
	if logging, isLogging := source.(*loggingListener); isLogging {
		l.logRefusal = logging.logFailure
	}
	return limitedListener{source, l}
}

type limitedListener struct {
	net.Listener
	limiter *ConnectionLimiter
}

func (l limitedListener) Accept() (net.Conn, error) {
	if err := l.limiter.prepareAccept(); err != nil {
		return nil, err
	}
	source, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := &limitedConn{Conn: source, limiter: l.limiter, acceptTime: time.Now()}
	conn.recordUse()
	l.limiter.addConnection(conn)
	return conn, nil
}

// countFreeSlotsLocked returns how many further connections may be admitted, and be provisional. Both can be negative.
func (l *ConnectionLimiter) countFreeSlotsLocked() (admittedCount, provisionalCount int) {
	limit := l.getLimit(int(l.reservedCount.Load()))
	if l.acceptsPeers {
		provisionalCount = min(limit/provisionalDivisor, maxProvisionalCount)
	}
	admittedCount = limit - provisionalCount - len(l.connections[clientClass]) - len(l.connections[peerClass])
	return admittedCount, provisionalCount - len(l.connections[provisionalClass])
}

// prepareAccept returns an error unless a further connection fits, if necessary after evictions.
func (l *ConnectionLimiter) prepareAccept() error {
	l.mutex.Lock()
	defer l.closeEvictedAndUnlock()
	hasFreeSlot := func() bool {
		admittedCount, provisionalCount := l.countFreeSlotsLocked()
		return admittedCount+provisionalCount > 0
	}
	if l.findAdmittedSlotLocked() || hasFreeSlot() {
		return nil
	}
	for conn := range l.connections[provisionalClass] {
		if conn.getIdleDuration() >= maxProvisionalIdleDuration || time.Since(conn.acceptTime) >= handshakeTimeout {
			l.evictLocked(conn)
		}
	}
	if hasFreeSlot() {
		return nil
	}
	return l.refuseConnection()
}

func (l *ConnectionLimiter) refuseConnection() error {
	if l.logRefusal != nil {
		l.logRefusal(connectionLimitError{})
	}
	return connectionLimitError{}
}

func (l *ConnectionLimiter) addConnection(conn *limitedConn) {
	l.mutex.Lock()
	defer l.closeEvictedAndUnlock()
	if l.findAdmittedSlotLocked() || !l.acceptsPeers {
		l.setClassLocked(conn, clientClass)
	} else {
		l.setClassLocked(conn, provisionalClass)
	}
}

// admitClient returns an error if conn is provisional and the limit of clients is still reached.
func (l *ConnectionLimiter) admitClient(conn *limitedConn) error {
	if connectionClass(conn.class.Load()) != provisionalClass {
		return nil
	}
	l.mutex.Lock()
	defer l.closeEvictedAndUnlock()
	if !l.findAdmittedSlotLocked() {
		return l.refuseConnection()
	}
	l.setClassLocked(conn, clientClass)
	return nil
}

// admitPeer takes a connection whose caller is authorized as a node or operator.
func (l *ConnectionLimiter) admitPeer(conn *limitedConn) {
	if connectionClass(conn.class.Load()) == peerClass {
		return
	}
	l.mutex.Lock()
	defer l.closeEvictedAndUnlock()
	l.setClassLocked(conn, peerClass)
	l.evictExcessClientsLocked()
}

func (l *ConnectionLimiter) removeConnection(conn *limitedConn) {
	l.mutex.Lock()
	defer l.closeEvictedAndUnlock()
	l.setClassLocked(conn, closedClass)
}

// setClassLocked ignores a connection that is closed.
func (l *ConnectionLimiter) setClassLocked(conn *limitedConn, class connectionClass) {
	previous := connectionClass(conn.class.Load())
	if previous == closedClass {
		return
	}
	delete(l.connections[previous], conn)
	conn.class.Store(int32(class))
	if class != closedClass {
		l.connections[class][conn] = true
	}
}

// findAdmittedSlotLocked reports whether a further client fits, if necessary after closing idle connections.
func (l *ConnectionLimiter) findAdmittedSlotLocked() bool {
	freeCount, _ := l.countFreeSlotsLocked()
	if freeCount > 0 || time.Since(l.idleSearchTime) < idleSearchInterval {
		return freeCount > 0
	}
	l.idleSearchTime = time.Now()
	candidates := l.sortByIdleDurationLocked(clientClass, peerClass)
	for _, oldest := range candidates[:min(1+len(candidates)/evictionDivisor, len(candidates))] {
		if oldest.getIdleDuration() >= minIdleDuration {
			l.evictLocked(oldest)
			freeCount++
		}
	}
	return freeCount > 0
}

func (l *ConnectionLimiter) evictExcessClientsLocked() {
	if freeCount, _ := l.countFreeSlotsLocked(); freeCount < 0 {
		clients := l.sortByIdleDurationLocked(clientClass)
		for _, oldest := range clients[:min(-freeCount, len(clients))] {
			l.evictLocked(oldest)
		}
	}
}

// sortByIdleDurationLocked returns the connections of classes, the least recently used first.
func (l *ConnectionLimiter) sortByIdleDurationLocked(classes ...connectionClass) []*limitedConn {
	idleDurations := map[*limitedConn]time.Duration{}
	for _, class := range classes {
		for conn := range l.connections[class] {
			idleDurations[conn] = conn.getIdleDuration()
		}
	}
	return slices.SortedFunc(maps.Keys(idleDurations), func(a, b *limitedConn) int {
		return cmp.Compare(idleDurations[b], idleDurations[a])
	})
}

func (l *ConnectionLimiter) evictLocked(conn *limitedConn) {
	l.setClassLocked(conn, closedClass)
	l.evicted = append(l.evicted, conn)
}

func (l *ConnectionLimiter) closeEvictedAndUnlock() {
	evicted := l.evicted
	l.evicted = nil
	l.mutex.Unlock()
	for _, conn := range evicted {
		conn.Close()
	}
}
