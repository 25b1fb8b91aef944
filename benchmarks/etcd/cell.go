package main

import (
	"context"
	"log/slog"
	"path/filepath"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// startCell starts a region of one cell. Its control-only nodes are off the
// request path, and are not measured.
func (e *experiment) startCell(ctx context.Context) (*system, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	layout := devcluster.DefaultLayout
	layout.NodeCount, layout.RackCount, layout.CellCount, layout.BasePort = memberCount, memberCount, 1, 0
	region, err := devcluster.Start(ctx, devcluster.Config{
		Layout:        layout,
		Binary:        e.binary,
		DataDirectory: filepath.Join(e.directory, "cellindex"),
		TLS:           true,
		// This is the default of a node with 8 GiB. etcd keeps all of its data in memory.
		NodeArguments: []string{"--cache-size", "4GiB"},
		Logger:        slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, err
	}
	e.addCleanup(region.Stop)
	config := region.ClientConfig()
	config.FollowerReads = e.followerReads
	regionClient, err := client.New(ctx, config)
	if err != nil {
		return nil, err
	}
	e.addCleanup(func() { regionClient.Close() })
	return &system{
		name:    "cellindex",
		members: region.Nodes[:memberCount],
		target:  bench.RegionTarget{Client: regionClient},
		waitUntilServing: func(ctx context.Context) error {
			_, err := region.WaitForStatus(ctx, devcluster.IsFullyReplicated)
			return err
		},
	}, nil
}
