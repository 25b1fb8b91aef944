package harness

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// Cell is a preloaded region of one cell. Its control-only nodes are off the request path, and are not measured.
type Cell struct {
	Cluster
	clientConfig client.Config
}

// StartCell returns once the cell holds the data set and serves on its cores.
func (e *Experiment) StartCell(ctx context.Context) (_ *Cell, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("prepare cellindex: %w", err)
		}
	}()
	startContext, cancel := context.WithTimeout(ctx, StartTimeout)
	defer cancel()
	layout := devcluster.DefaultLayout
	layout.NodeCount, layout.RackCount, layout.CellCount, layout.BasePort = MemberCount, MemberCount, 1, 0
	region, err := devcluster.Start(startContext, devcluster.Config{
		Layout:        layout,
		Binary:        e.binary,
		DataDirectory: filepath.Join(e.Directory, "cellindex"),
		TLS:           e.TLS,
		// This is the default of a node with 8 GiB. The peers keep all of their data in memory.
		NodeArguments: []string{"--cache-size", "4GiB"},
		Logger:        slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, err
	}
	e.AddCleanup(region.Stop)
	waitUntilServing := func(ctx context.Context) error {
		_, err := region.WaitForStatus(ctx, devcluster.IsFullyReplicated)
		return err
	}
	cell := &Cell{Cluster{"cellindex", region.ListDataNodes(), waitUntilServing}, region.ClientConfig()}
	cell.clientConfig.FollowerReads = e.followerReads
	pool, err := cell.connectClients(startContext, 1)
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	return cell, e.PreloadAndPin(ctx, cell.Cluster, pool)
}

func (c *Cell) connectClients(ctx context.Context, clientCount int) (bench.ClientPool, error) {
	return bench.NewClientPool(ctx, clientCount, func(ctx context.Context) (*client.Client, error) {
		return client.New(ctx, c.clientConfig)
	})
}

// NewBatchingSystem spreads load over clientCount clients, each of which coalesces its calls.
func (c *Cell) NewBatchingSystem(clientCount int, load Load) *System {
	connect := func(ctx context.Context) (bench.Target, func(), error) {
		pool, err := c.connectClients(ctx, clientCount)
		return pool, pool.Close, err
	}
	return &System{Name: c.Name, Load: load, Connect: connect, SumCPUSeconds: c.SumCPUSeconds}
}

// NewIndependentSystem has clientCount clients, each with one call in flight.
func (c *Cell) NewIndependentSystem(clientCount int) *System {
	system := c.NewBatchingSystem(clientCount, Load{Concurrency: clientCount})
	system.Connect = func(ctx context.Context) (bench.Target, func(), error) {
		pool, err := c.connectClients(ctx, clientCount)
		target := independentClients{pool, make(chan bench.RegionTarget, clientCount)}
		for _, connected := range pool {
			target.idleClients <- bench.RegionTarget{Client: connected}
		}
		return target, pool.Close, err
	}
	return system
}

// independentClients gives each call to a client that has no other call in flight.
type independentClients struct {
	bench.ClientPool
	idleClients chan bench.RegionTarget
}

// Submit implements bench.Target. It blocks while all clients are busy.
func (c independentClients) Submit(request *cellindexv1.Request, deadline time.Time, done bench.Callback) {
	selected := <-c.idleClients
	selected.Submit(request, deadline, func(response *cellindexv1.Response, err error) {
		c.idleClients <- selected
		done(response, err)
	})
}
