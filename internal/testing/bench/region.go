package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

// RegionTarget is the Target of a cellindex region.
type RegionTarget struct {
	*client.Client
}

// Submit implements Target.
func (r RegionTarget) Submit(request *cellindexv1.Request, deadline time.Time, done func(*cellindexv1.Response, error)) {
	r.Start(request, max(time.Until(deadline), time.Nanosecond), done)
}

// MeasureEcho returns the echo floor: the latency of empty calls to random
// reachable nodes, one at a time, over the connections that real calls use.
func (r RegionTarget) MeasureEcho(ctx context.Context, duration time.Duration) (latencies Latencies) {
	const pause = time.Millisecond
	if duration <= 0 {
		return latencies
	}
	nodes := r.connectNodes(ctx)
	for end := time.Now().Add(duration); len(nodes) > 0 && time.Now().Before(end) && concurrent.Sleep(ctx, pause); {
		sentAt := time.Now()
		err := r.pingNode(ctx, nodes[rand.IntN(len(nodes))])
		latencies.record(time.Since(sentAt), err)
	}
	return latencies
}

// connectNodes returns the names of the nodes that answer.
func (r RegionTarget) connectNodes(ctx context.Context) (names []string) {
	var mutex sync.Mutex
	var pending sync.WaitGroup
	for _, node := range r.Map().Nodes() {
		pending.Go(func() {
			if r.pingNode(ctx, node.Name) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				names = append(names, node.Name)
			}
		})
	}
	pending.Wait()
	return names
}

func (r RegionTarget) pingNode(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return r.Ping(ctx, name)
}
