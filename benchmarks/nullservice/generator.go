package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/testing/bench"
)

// generateLoad runs this generator's share of the clients.
func generateLoad(o options) (*bench.Result, error) {
	clients := make([]*client, o.share.CountItems(o.clientCount))
	result := &bench.Result{
		Workload:       fmt.Sprintf("null service with mode %d and read mode %d", o.writeMode, o.readMode),
		ClientCount:    len(clients),
		Seeds:          []uint64{uint64(o.share.Index)},
		GeneratorCount: o.share.Count,
		Timeline:       make([]bench.Second, o.duration/time.Second),
	}
	var mutex sync.Mutex
	record := func(call bench.Completion) {
		mutex.Lock()
		defer mutex.Unlock()
		result.Record(call)
	}
	cells := placeCells(len(o.addresses), o.cellCount)
	for i := range clients {
		connected, err := dialClient(o, cells, record)
		if err != nil {
			return nil, err
		}
		clients[i] = connected
	}

	measuresServers, coordinatedAddresses := o.share.Index == 0, o.addresses[:1]
	if measuresServers {
		coordinatedAddresses = o.addresses
	}
	nodes, err := dialCoordinator(coordinatedAddresses)
	if err != nil {
		return nil, err
	}
	result.StartTime, err = nodes.negotiateStartTime(o)
	if err != nil {
		return nil, err
	}
	start, end := result.StartTime, result.StartTime.Add(o.duration)
	time.Sleep(time.Until(start.Add(-o.warmup)))

	var workers sync.WaitGroup
	for _, connected := range clients {
		workers.Go(func() { connected.run(o.rate/float64(o.clientCount), end) })
	}
	if measuresServers {
		workers.Go(func() { result.ServerUsage = nodes.measureServerUsage(start, end) })
	}
	result.GeneratorCPUSeconds = bench.MeasureOwnCPUSeconds(context.Background(), start, end)
	workers.Wait()
	return result, nil
}
