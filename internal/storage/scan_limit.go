package storage

// scanBudget counts the keys that the iterators of a View step over.
type scanBudget struct {
	// limit is 0 if scans are unbounded.
	limit, keyCount int
}

// SetScanLimit implements kv.ScanLimiter.
func (v *View) SetScanLimit(keyCount int) { v.budget = scanBudget{limit: keyCount} }

// SetScanLimit implements kv.ScanLimiter.
func (t *Transaction) SetScanLimit(keyCount int) { t.getView().SetScanLimit(keyCount) }

// scanLimitPanic unwinds Pebble's loop over tombstones, which has no other exit.
type scanLimitPanic struct{}

// countKey serves a pebble.IterOptions.SkipPoint that skips nothing. It is the only
// code that Pebble calls for a deleted key. Pebble calls it between two steps of
// its internal iterators, so these can still be closed after the panic.
func (b *scanBudget) countKey() bool {
	b.keyCount++
	if b.isExceeded() {
		panic(scanLimitPanic{})
	}
	return false
}

func (b *scanBudget) isExceeded() bool { return b.limit > 0 && b.keyCount > b.limit }

// limitedIterator converts a scanLimitPanic to kv.ErrScanLimit.
type limitedIterator struct{ *scanIterator }

func (i limitedIterator) SeekGE(key []byte) bool {
	defer i.recoverScanLimit()
	return !i.isStopped && i.scanIterator.SeekGE(key)
}

func (i limitedIterator) Next() bool {
	defer i.recoverScanLimit()
	return !i.isStopped && i.scanIterator.Next()
}

func (i limitedIterator) recoverScanLimit() {
	switch recovered := recover(); recovered.(type) {
	case nil:
	case scanLimitPanic:
		i.isStopped = true
	default:
		panic(recovered)
	}
}
