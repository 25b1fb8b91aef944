package admission

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newWrites(account string, count int, timeout time.Duration) []*Ticket[*testCall] {
	tickets := newMutations(account, count, 100)
	for _, ticket := range tickets {
		ticket.IsWrite, ticket.ExpiryTime = true, time.Now().Add(timeout)
	}
	return tickets
}

// takeExecuted returns the calls that have been executed since its last call.
func (c *testCell) takeExecuted() (executed []*testCall) {
	synctest.Wait()
	executed, c.executed = c.executed, nil
	return executed
}

func TestQueue_ReadsAndOtherAccountsPassABacklogOfWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell := newTestCell(t)
		cell.Enqueue(newWrites("busy", 3*maxUnevaluatedWeight, time.Hour))
		unevaluated := cell.takeExecuted()
		require.Len(t, unevaluated, maxUnevaluatedWeight)

		read, write := newReads("busy", 1), newWrites("quiet", 1, time.Hour)
		cell.Enqueue(write)
		cell.Enqueue(read)
		require.Equal(t, []*testCall{read[0].Call}, cell.takeExecuted())
		cell.RecordEvaluation(&unevaluated[0].ticket)
		cell.RecordEvaluation(&unevaluated[1].ticket)
		require.Contains(t, cell.takeExecuted(), write[0].Call)
	})
}

func TestQueue_DoesNotLimitTheWritesThatAreBeingReplicated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell := newTestCell(t)
		cell.Enqueue(newWrites("a", 5*maxUnevaluatedWeight, time.Hour))
		for range 5 {
			for _, call := range cell.takeExecuted() {
				cell.RecordEvaluation(&call.ticket)
			}
		}
		require.Zero(t, cell.Stats().QueuedCalls)
	})
}

func TestQueue_RefusesAWriteThatCannotCommitInTimeButNoneAfterAStall(t *testing.T) {
	const timeout = 5 * time.Second
	for name, test := range map[string]struct {
		commitDelays []time.Duration
		isRefused    bool
	}{
		"stall":       {[]time.Duration{time.Millisecond, 4 * time.Second, time.Millisecond}, false},
		"slow leader": {slices.Repeat([]time.Duration{1400 * time.Millisecond}, 3), true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cell := newTestCell(t)
				cell.Enqueue(newWrites("a", 4*maxUnevaluatedWeight, timeout))
				active := cell.takeExecuted()
				for _, delay := range test.commitDelays {
					time.Sleep(delay)
					for _, call := range active {
						cell.Release(&call.ticket)
						synctest.Wait()
					}
					active = cell.takeExecuted()
				}
				if test.isRefused {
					require.Contains(t, cell.refusals["a"], errNoTimeToCommit)
				} else {
					require.Equal(t, []*cellindexv1.Error(nil), cell.refusals["a"])
				}
			})
		})
	}
}
