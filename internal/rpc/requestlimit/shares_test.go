package requestlimit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// fillShare returns the requests that budget admits.
func fillShare(budget *Budget, cell cellindexv1.CellID, account string, size int) (admitted []*Reservation) {
	for {
		reservation := new(budget.NewReservation())
		if reservation.Grow(size, 0) != nil || reservation.AssignShare(Destination{Cell: cell}, account) != nil {
			reservation.Release()
			return admitted
		}
		admitted = append(admitted, reservation)
	}
}

func releaseAll(reservations []*Reservation) {
	for _, reservation := range reservations {
		reservation.Release()
	}
}

func TestSharesLeaveMemoryToFurtherCellsAndAccounts(t *testing.T) {
	budget := &NewLimiter().Index
	var admitted []*Reservation
	for cell := range cellindexv1.CellID(3) {
		for _, account := range []string{"acme", "globex"} {
			for _, size := range []int{64 << 10, 8 << 10} {
				added := fillShare(budget, cell, account, size)
				require.Greater(t, len(added), 10)
				admitted = append(admitted, added...)
			}
		}
	}
	releaseAll(admitted)
	require.Zero(t, budget.reserved.Load())
	require.Empty(t, budget.shares.classCosts)
	require.Empty(t, budget.shares.cellCosts)
	require.Empty(t, budget.shares.accountCosts)
	require.Empty(t, budget.shares.progressTimes)
}

func TestLostCellDoesNotLowerTheShareOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, healthyCell, lostCell = 256 << 10, 1, 2
		budget := &NewLimiter().Index
		expected := fillShare(budget, healthyCell, "acme", size)
		releaseAll(expected)

		var waiting []*Reservation
		for _, account := range []string{"a", "b", "c", "d"} {
			waiting = append(waiting, fillShare(budget, lostCell, account, size)...)
		}
		time.Sleep(2 * maxRequestAge)
		waiting[0].Release() // A timeout is no progress.
		require.LessOrEqual(t, len(fillShare(budget, lostCell, "e", size)), 1)
		require.Len(t, fillShare(budget, healthyCell, "acme", size), len(expected))
	})
}

func TestOneCertificateCannotHoldABudget(t *testing.T) {
	budget := &NewLimiter().other
	reserve := func(caller Caller, size int) (*Reservation, error) {
		reservation := new(budget.NewReservation())
		reservation.AttachCaller(caller)
		return reservation, reservation.Grow(size, 0)
	}
	var held []*Reservation
	for _, size := range []int{1 << 20, 1 << 10} {
		for err := error(nil); err == nil; {
			var reservation *Reservation
			reservation, err = reserve("viewer", size)
			held = append(held, reservation)
		}
	}
	for _, size := range []int{1 << 10, 1 << 10, 16 << 20} {
		reservation, err := reserve("operator", size)
		require.NoError(t, err)
		held = append(held, reservation)
	}
	releaseAll(held)
	require.Empty(t, budget.callers.costs)
	require.Zero(t, budget.callers.totalCost+budget.reserved.Load())
}
