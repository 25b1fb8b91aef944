package replicahost

import (
	"context"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/shipping"
)

// getTableShareName needs no region or replica ID, because a table's name identifies its content.
func (r *hostedReplica) getTableShareName() string { return "tables/" + r.name.Cell.String() }

// shareTables lets the other members fetch the tables of the replica's log, until the run ends.
func (i *instance) shareTables() {
	share := shipping.Share{
		Directory: i.store.Tables().Directory(), Class: scheduling.AwaitedWork, ReportDamage: i.replica.Fail,
	}
	release := i.host.config.Shipping.Share(i.getTableShareName(), share)
	defer release()
	<-i.ctx.Done()
}

// FetchTable implements replica.Network.
func (n replicaNetwork) FetchTable(ctx context.Context, address string, table kv.Table, path string) error {
	file := shipping.File{
		Name: table.FileName(), Size: table.Size, Checksum: table.Checksum, Class: scheduling.AwaitedWork,
	}
	return n.host.config.Shipping.Fetch(ctx, address, n.getTableShareName(), file, path)
}
