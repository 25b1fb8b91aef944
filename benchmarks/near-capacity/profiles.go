package main

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

const profileDuration = 3 * time.Second

// startProfiles names each profile by its node and its start time.
func (e *experiment) startProfiles(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var nodes sync.WaitGroup
	for _, node := range e.region.ListDataNodes() {
		nodes.Go(func() {
			for ctx.Err() == nil {
				path := filepath.Join(e.profileDirectory, node.Name+"-"+time.Now().Format("150405"))
				if e.region.SaveProfiles(ctx, node, profileDuration, path) != nil {
					concurrent.Sleep(ctx, time.Second) // An event has stopped the node.
				}
			}
		})
	}
	return func() {
		cancel()
		nodes.Wait()
	}
}
