package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/harness"
)

const (
	maxBatchSize     = 128
	maxListBatchSize = 16
	queueCapacity    = 1 << 16
)

// call is a request and, once its batch has run, the response. A GET of an absent key has none.
type call struct {
	request  *cellindexv1.Request
	bucketID int32
	deadline time.Time
	response *cellindexv1.Response
	done     bench.Callback
}

// clientQueues holds the waiting calls of each kind.
type clientQueues struct{ gets, lists, writes chan *call }

// target is the bench.Target of PostgreSQL, in its best case. The primary answers reads without
// asking a quorum. It keeps no object versions, usage counters or retry results.
type target struct {
	cluster *cluster
	clients []clientQueues
	workers sync.WaitGroup
	cancel  context.CancelFunc
}

// newBatchingSystem has clients that coalesce calls without a delay, as the cellindex client does. Each has one
// batch of each kind in flight: with a second batch of writes, PostgreSQL is slower.
func (c *cluster) newBatchingSystem(clientCount int, load harness.Load) *harness.System {
	return c.newSystem(load, func(ctx context.Context, t *target) error {
		for range clientCount {
			queues := clientQueues{newQueue(), newQueue(), newQueue()}
			t.clients = append(t.clients, queues)
			for queue, batchSize := range map[chan *call]int{
				queues.gets: maxBatchSize, queues.lists: maxListBatchSize, queues.writes: maxBatchSize,
			} {
				if err := t.startWorker(ctx, queue, batchSize); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// newIndependentSystem has clientCount connections, each with one call in flight.
func (c *cluster) newIndependentSystem(clientCount int) *harness.System {
	return c.newSystem(harness.Load{Concurrency: clientCount}, func(ctx context.Context, t *target) error {
		queue := newQueue()
		t.clients = []clientQueues{{queue, queue, queue}}
		for range clientCount {
			if err := t.startWorker(ctx, queue, 1); err != nil {
				return err
			}
		}
		return nil
	})
}

func newQueue() chan *call { return make(chan *call, queueCapacity) }

func (c *cluster) newSystem(load harness.Load, startWorkers func(context.Context, *target) error) *harness.System {
	connect := func(ctx context.Context) (bench.Target, func(), error) {
		// The workers outlast an interrupt, because the generator waits for its pending calls.
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		connected := &target{cluster: c, cancel: cancel}
		if err := startWorkers(ctx, connected); err != nil {
			connected.stopWorkers()
			return nil, nil, err
		}
		return connected, connected.stopWorkers, nil
	}
	return &harness.System{Name: c.Name, Load: load, Connect: connect, SumCPUSeconds: c.sumTreeCPUSeconds}
}

func (t *target) stopWorkers() {
	t.cancel()
	t.workers.Wait()
}

// startWorker opens a connection that executes the calls of queue until ctx ends.
func (t *target) startWorker(ctx context.Context, queue chan *call, batchSize int) error {
	connection, err := t.cluster.connectToReplica(ctx, primaryIndex)
	if err != nil {
		return err
	}
	t.workers.Go(func() {
		defer connection.Close(context.WithoutCancel(ctx))
		for {
			select {
			case <-ctx.Done():
				return
			case first := <-queue:
				t.executeBatch(ctx, connection, harness.AppendQueued([]*call{first}, queue, batchSize))
			}
		}
	})
	return nil
}

// executeBatch takes one round trip and one transaction. calls are all GETs, all LISTs or all writes.
func (t *target) executeBatch(ctx context.Context, connection *pgx.Conn, calls []*call) {
	// A timeout closes the connection, so a batch gets its own, and calls that waited too long fail afterwards.
	ctx, cancel := context.WithTimeout(ctx, bench.DefaultCallTimeout)
	defer cancel()
	var batch pgx.Batch
	switch calls[0].request.Body.(type) {
	case *cellindexv1.Request_GetObject:
		queueGets(&batch, calls)
	case *cellindexv1.Request_ListObjects:
		queueLists(&batch, calls)
	default:
		queueWrites(&batch, calls)
	}
	err := connection.SendBatch(ctx, &batch).Close()
	if len(calls) == 1 {
		t.completeCalls(calls, err)
	} else {
		// The generator's checks of a batch would otherwise delay the next one.
		go t.completeCalls(calls, err)
	}
}

func (t *target) completeCalls(calls []*call, batchErr error) {
	now := time.Now()
	for _, completed := range calls {
		err := batchErr
		if err == nil && now.After(completed.deadline) {
			err = context.DeadlineExceeded
		}
		switch isPut := completed.request.GetPutObject() != nil; {
		case isPut && err == nil:
			t.cluster.acknowledgedPutCount.Add(1)
		case isPut:
			t.cluster.failedPutCount.Add(1)
		case err == nil && completed.response == nil && completed.request.GetGetObject() != nil:
			err = cellindexv1.NewError(cellindexv1.Error_NO_SUCH_KEY, "key does not exist")
		}
		completed.done(completed.response, err)
	}
}

// Locate implements bench.Target.
func (t *target) Locate(_, _ string) routing.CellID { return 1 }

// Submit implements bench.Target.
func (t *target) Submit(request *cellindexv1.Request, deadline time.Time, done bench.Callback) {
	queues := t.clients[rand.IntN(len(t.clients))]
	bucketID := t.cluster.bucketIDs[request.Bucket()]
	submitted := &call{request: request, bucketID: bucketID, deadline: deadline, done: done}
	switch request.Body.(type) {
	case *cellindexv1.Request_GetObject:
		queues.gets <- submitted
	case *cellindexv1.Request_ListObjects:
		queues.lists <- submitted
	case *cellindexv1.Request_PutObject, *cellindexv1.Request_DeleteObject:
		queues.writes <- submitted
	default:
		done(nil, fmt.Errorf("method %s has no equivalent in PostgreSQL", request.Method()))
	}
}
