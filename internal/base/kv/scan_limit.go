package kv

import "errors"

// ErrScanLimit is the error of an iterator that stopped at the limit of LimitScans.
// It is no fault of the store.
var ErrScanLimit = errors.New("scan limit reached")

// ScanLimiter is a Reader whose scans can be bounded.
type ScanLimiter interface {
	// SetScanLimit lets the iterators created from now on step over keyCount keys
	// in total, deleted ones included. A keyCount of 0 removes the limit.
	SetScanLimit(keyCount int)
}

// LimitScans calls read with a scan limit of keyCount, if reader is a ScanLimiter.
func LimitScans(reader Reader, keyCount int, read func() error) error {
	if limiter, canLimit := reader.(ScanLimiter); canLimit {
		limiter.SetScanLimit(keyCount)
		defer limiter.SetScanLimit(0)
	}
	return read()
}
