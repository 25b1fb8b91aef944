package replicatest

import (
	"context"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/shipping"
)

func (e endpoint) FetchTable(ctx context.Context, address string, table kv.Table, path string) error {
	source, rule := e.node.group.routeMessage(e.node, address, nil)
	if rule.Drop || !concurrent.Sleep(ctx, rule.Delay) {
		return fmt.Errorf("%s is unreachable", address)
	}
	file, err := source.openTable(table)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	return shipping.WriteFile(ctx, e.disk, path, content)
}

func (n *Node) openTable(table kv.Table) (vfs.File, error) {
	n.group.mu.Lock()
	defer n.group.mu.Unlock()
	if n.process.Load() == nil {
		return nil, fmt.Errorf("%s is down", n.Name)
	}
	return n.store.Tables().Open(table)
}
