package main

import (
	"fmt"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/node/resources"
	"github.com/vokara/cellindex/internal/testing/bench"
)

// startTimeRegister gives all generators of a run the start time that the first one proposed.
type startTimeRegister struct {
	mutex           sync.Mutex
	unixNanoseconds uint64
}

func (r *startTimeRegister) proposeStartTime(unixNanoseconds uint64) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unixNanoseconds < uint64(time.Now().UnixNano()) {
		r.unixNanoseconds = unixNanoseconds
	}
	return r.unixNanoseconds
}

func getCPUMicroseconds() uint64 { return uint64(resources.GetProcessUsage().CPUTime.Microseconds()) }

// coordinator is a generator's connection to some nodes for messages other than calls.
type coordinator struct {
	streams []*stream
	replies chan message
}

func dialCoordinator(addresses []string) (coordinator, error) {
	replies := make(chan message, len(addresses))
	streams, err := dialStreams(addresses, func(m message) { replies <- m })
	return coordinator{streams, replies}, err
}

// queryNodes returns the replies of the first nodeCount nodes in any order.
func (c coordinator) queryNodes(query message, nodeCount int) (replies []message, _ error) {
	for _, node := range c.streams[:nodeCount] {
		node.send(query, 0)
	}
	timeout := time.After(connectTimeout)
	for len(replies) < nodeCount {
		select {
		case reply := <-c.replies:
			replies = append(replies, reply)
		case <-timeout:
			return nil, fmt.Errorf("%d of %d nodes replied within %s",
				len(replies), nodeCount, connectTimeout)
		}
	}
	return replies, nil
}

// negotiateStartTime returns the end of the warm-up, with a monotonic reading.
func (c coordinator) negotiateStartTime(o options) (time.Time, error) {
	proposal := time.Now().Add(o.startDelay + o.warmup)
	replies, err := c.queryNodes(message{kind: kindStartTime, id: uint64(proposal.UnixNano())}, 1)
	if err != nil {
		return time.Time{}, fmt.Errorf("get start time: %w", err)
	}
	if cellCount := int(replies[0].cell); cellCount != o.cellCount {
		return time.Time{}, fmt.Errorf("-cells is %d, expected %d as on the nodes", o.cellCount, cellCount)
	}
	return time.Now().Add(time.Until(time.Unix(0, int64(replies[0].id)))), nil
}

// measureServerUsage returns nil unless every node reports its CPU time at start and at end.
func (c coordinator) measureServerUsage(start, end time.Time) *bench.ServerUsage {
	var microseconds [2]uint64
	for i, instant := range []time.Time{start, end} {
		time.Sleep(time.Until(instant))
		replies, err := c.queryNodes(message{kind: kindCPUTime}, len(c.streams))
		if err != nil {
			return nil
		}
		for _, reply := range replies {
			microseconds[i] += reply.id
		}
	}
	return &bench.ServerUsage{CPUSeconds: float64(microseconds[1]-microseconds[0]) / 1e6}
}
