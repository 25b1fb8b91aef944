package kv

import "iter"

// RowPrefetcher is a Reader that can prepare many lookups at once.
type RowPrefetcher interface {
	// PrefetchRows makes a following Get of each key faster. It performs no I/O and retains no key.
	PrefetchRows(keys iter.Seq[[]byte])
}
