package rangecache

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

func TestOrdinaryScansAreAdmittedOnlyWhileWritesAreFew(t *testing.T) {
	partition := New(1 << 20).NewPartition(1)
	key := fmt.Appendf(nil, "%030d", 0)
	countAdmittedScans := func(writeCount int) (admittedCount int) {
		for i := range 2 * maxScanCredit {
			// The first half lets the credit settle.
			if partition.AdmitScan(kv.PrefixRange(key)) && i >= maxScanCredit {
				admittedCount++
			}
			for range writeCount {
				partition.Set(key, nil)
			}
		}
		return admittedCount
	}

	require.Zero(t, countAdmittedScans(writesPerScan+1))
	require.Equal(t, maxScanCredit, countAdmittedScans(writesPerScan-1))
	require.Zero(t, countAdmittedScans(writesPerScan+1))
}
