package requestlimit

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestSharesLeaveMemoryToFurtherCellsAndAccounts(t *testing.T) {
	budget := &NewLimiter().Index
	var admitted []*Reservation
	fillShare := func(cell cellindexv1.CellID, account string, size int) (count int) {
		for ; ; count++ {
			reservation := new(budget.NewReservation())
			if reservation.Grow(size, 0) != nil || reservation.AssignShare(Destination{Cell: cell}, account) != nil {
				reservation.Release()
				return count
			}
			admitted = append(admitted, reservation)
		}
	}
	for cell := range cellindexv1.CellID(3) {
		for _, account := range []string{"acme", "globex"} {
			require.Greater(t, fillShare(cell, account, 64<<10), 10)
			require.Greater(t, fillShare(cell, account, 8<<10), 10)
		}
	}
	for _, reservation := range admitted {
		reservation.Release()
	}
	require.Zero(t, budget.reserved.Load())
	require.Empty(t, budget.shares.classCosts)
	require.Empty(t, budget.shares.cellCosts)
	require.Empty(t, budget.shares.accountCosts)
}
