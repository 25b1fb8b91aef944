package main

import (
	"bytes"
	"errors"
	"log"
	"net"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/testing/bench"
)

const (
	readBufferSize = 16 << 10
	// maxDelayedSegmentCount bounds the memory of one direction of a connection, like a TCP window.
	maxDelayedSegmentCount = 128
)

// delayingRelay forwards the TCP connections of listener to destination, and delays each direction.
// Closing listener leaves each open connection until one of its ends closes it.
type delayingRelay struct {
	listener    net.Listener
	destination string
	delay       time.Duration

	mutex        sync.Mutex
	actualDelays bench.Latencies
}

// segment is the result of one read.
type segment struct {
	data        []byte
	receiveTime time.Time
}

func startRelay(destination string, delay time.Duration) (*delayingRelay, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	r := &delayingRelay{listener: listener, destination: destination, delay: delay}
	go r.acceptConnections()
	return r, nil
}

func (r *delayingRelay) acceptConnections() {
	for {
		accepted, err := r.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			// Refused connections would change the routes of calls without failing the run.
			log.Fatalf("Error: relay to %s: %v", r.destination, err)
		}
		go r.forwardConnection(accepted)
	}
}

func (r *delayingRelay) forwardConnection(accepted net.Conn) {
	dialed, err := net.Dial("tcp", r.destination)
	if err != nil {
		accepted.Close()
		return
	}
	go r.forwardDirection(accepted, dialed)
	r.forwardDirection(dialed, accepted)
}

// forwardDirection closes destination after the last byte of source, which also ends the other direction.
func (r *delayingRelay) forwardDirection(source, destination net.Conn) {
	defer destination.Close()
	segments := make(chan segment, maxDelayedSegmentCount)
	go readSegments(source, segments)
	for delayed := range segments {
		bench.SleepPrecisely(time.Until(delayed.receiveTime.Add(r.delay)))
		// After a failed write, the other direction's read fails too, and closes source.
		if _, err := destination.Write(delayed.data); err == nil {
			r.recordDelay(time.Since(delayed.receiveTime))
		}
	}
}

func readSegments(source net.Conn, segments chan<- segment) {
	defer close(segments)
	buffer := make([]byte, readBufferSize)
	for {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		segments <- segment{bytes.Clone(buffer[:size]), time.Now()}
	}
}

func (r *delayingRelay) recordDelay(delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.actualDelays.Record(delay, nil)
}

// takeDelays returns the delays since its previous call.
func (r *delayingRelay) takeDelays() (delays bench.Latencies) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delays, r.actualDelays = r.actualDelays, bench.Latencies{}
	return delays
}
