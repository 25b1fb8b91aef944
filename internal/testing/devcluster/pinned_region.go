package devcluster

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"time"
)

const pinnedStartTimeout = 2 * time.Minute

// PinnedConfig configures the temporary region of a benchmark program. Each data node has a rack and cores of its own.
// The control nodes, this process and those that it starts share the remaining cores.
type PinnedConfig struct {
	// Config.DataDirectory is the parent of the temporary directory. RackCount and PrepareRouter are ignored.
	Config
	CoresPerNode int
	// The router gets RouterCoreCount cores of its own if PinsRouter is set.
	RouterCoreCount int
	PinsRouter      bool
}

// RegisterFlags adds the flags that all such programs have. The counts of c are their defaults.
func (c *PinnedConfig) RegisterFlags(flags *flag.FlagSet) {
	flags.StringVar(&c.Binary, "binary", "bin/cellindex", "Path of the cellindex executable")
	flags.IntVar(&c.NodeCount, "nodes", c.NodeCount, "Data nodes")
	flags.IntVar(&c.CoresPerNode, "cores", c.CoresPerNode, "Cores of each data node; the clients get the rest")
	flags.IntVar(&c.RouterCoreCount, "router-cores", c.RouterCoreCount, "Cores of the router, with -router")
	flags.StringVar(&c.DataDirectory, "data-dir", DefaultScratchParent, "Parent of the temporary data directory")
	flags.IntVar(&c.BasePort, "base-port", 0, "First port of the region (default: free ports)")
}

// RunWithRegion starts the region, calls run, and then deletes the temporary directory, which run may also use.
func (c PinnedConfig) RunWithRegion(ctx context.Context, run func(region *Region, directory string) error) error {
	directory, err := CreateScratchDirectory(c.DataDirectory)
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	region, err := c.startRegion(ctx, filepath.Join(directory, "region"))
	if err != nil {
		return err
	}
	defer region.Stop()
	// The data is discarded, so the nodes need not transfer their leaderships.
	defer KillAll(region.Processes()...)
	return run(region, directory)
}

func (c PinnedConfig) startRegion(ctx context.Context, directory string) (*Region, error) {
	cores, err := AssignCores(c.NodeCount, c.CoresPerNode)
	if err != nil {
		return nil, err
	}
	config := c.Config
	config.DataDirectory, config.RackCount, config.PrepareRouter = directory, c.NodeCount, nil
	config.GarbageGracePeriod = DefaultLayout.GarbageGracePeriod
	if c.PinsRouter {
		config.PrepareRouter = cores.ReserveCores(c.RouterCoreCount)
	}
	if err := cores.PinGenerators(); err != nil {
		return nil, err
	}
	pinnedCount := 0
	config.PrepareNode = func(node *Process) error {
		if !node.ControlOnly {
			cores.PinServer(pinnedCount, node)
			pinnedCount++
		}
		if c.PrepareNode == nil {
			return nil
		}
		return c.PrepareNode(node)
	}
	ctx, cancel := context.WithTimeout(ctx, pinnedStartTimeout)
	defer cancel()
	return Start(ctx, config)
}
