package cell

import (
	"cmp"
	"context"
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	// MinTableSize is the size of rows from which a file costs less than a log entry.
	MinTableSize = 128 << 10
	// maxTableSize bounds the memory of a keyspace. The tables of small versions are larger than their batch.
	maxTableSize = 16 << 20
)

// importedRows is an index.RowWriter that builds separate tables for each keyspace. A table
// across keyspaces would overlap every other bucket, and so need a compaction.
type importedRows struct {
	ctx       context.Context
	store     *storage.Store
	keyspaces [256]keyspaceRows
	// tables are complete, and pinned in the store's files until releaseTables.
	tables []kv.Table
	// err is the first failure of Set.
	err error
}

type keyspaceRows struct {
	// sets holds the rows until they reach MinTableSize, and table from then on.
	sets  kv.Batch
	table *storage.TableEncoder
}

func (r *importedRows) Set(key, value []byte) {
	rows := &r.keyspaces[key[0]]
	if rows.table != nil {
		r.err = cmp.Or(r.err, rows.table.AddKey(key, value))
		if rows.table.GetOutputSize() >= maxTableSize {
			r.finishTable(rows)
		}
		return
	}
	rows.sets.Set(key, value)
	if len(rows.sets) >= MinTableSize {
		r.beginTable(rows)
	}
}

// useTablesOnly makes finish return no writes.
func (r *importedRows) useTablesOnly() {
	for i := range r.keyspaces {
		r.beginTable(&r.keyspaces[i])
	}
}

func (r *importedRows) beginTable(rows *keyspaceRows) {
	if len(rows.sets) > 0 {
		rows.table = r.store.NewTableEncoder(scheduling.MoveWork)
		r.err, rows.sets = cmp.Or(r.err, rows.table.AddKeys(rows.sets)), nil
	}
}

func (r *importedRows) finishTable(rows *keyspaceRows) {
	encoder := rows.table
	rows.table = nil
	if r.err = cmp.Or(r.err, encoder.Close()); r.err != nil {
		return
	}
	table, err := r.store.Tables().WritePinned(r.ctx, encoder.TakeOutput())
	if err != nil {
		r.err = ConvertError(fmt.Errorf("store a table of %d bytes: %w", table.Size, err))
		return
	}
	r.tables = append(r.tables, table)
}

// finish returns the rows as tables, and the remainder as writes.
func (r *importedRows) finish() (tables []kv.Table, sets kv.Batch, err error) {
	for i := range r.keyspaces {
		rows := &r.keyspaces[i]
		sets = append(sets, rows.sets...)
		if rows.table != nil {
			r.finishTable(rows)
		}
	}
	return r.tables, sets, r.err
}

// releaseTables lets the store remove each file that is neither staged nor named by a log entry.
func (r *importedRows) releaseTables() {
	for _, rows := range r.keyspaces {
		if rows.table != nil {
			_ = rows.table.Close()
		}
	}
	for _, table := range r.tables {
		r.store.Tables().Unpin(table)
	}
}
