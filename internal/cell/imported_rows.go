package cell

import (
	"cmp"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage"
)

// minTableSize is the size of rows from which a file costs less than a log entry.
const minTableSize = 128 << 10

// importedRows is an index.RowWriter that builds one table for each keyspace. A table
// across keyspaces would overlap every other bucket, and so need a compaction.
type importedRows struct {
	store     *storage.Store
	keyspaces [256]keyspaceRows
	// err is the first failure of Set.
	err error
}

type keyspaceRows struct {
	// sets holds the rows until they reach minTableSize, and table from then on.
	sets  kv.Batch
	table *storage.TableEncoder
}

func (r *importedRows) Set(key, value []byte) {
	rows := &r.keyspaces[key[0]]
	if rows.table != nil {
		r.err = cmp.Or(r.err, rows.table.AddKey(key, value))
		return
	}
	rows.sets.Set(key, value)
	if len(rows.sets) >= minTableSize {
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
		rows.table = r.store.NewTableEncoder(bulkUrgency)
		r.err, rows.sets = cmp.Or(r.err, rows.table.AddKeys(rows.sets)), nil
	}
}

// finish removes all rows. It returns them as encoded tables, and the remainder as writes.
func (r *importedRows) finish() (tables [][]byte, sets kv.Batch, err error) {
	for _, rows := range r.keyspaces {
		sets = append(sets, rows.sets...)
		if rows.table != nil {
			r.err = cmp.Or(r.err, rows.table.Close())
			tables = append(tables, rows.table.TakeOutput())
		}
	}
	clear(r.keyspaces[:])
	return tables, sets, r.err
}
