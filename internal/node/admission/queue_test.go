package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

type testCall struct {
	ticket Ticket[*testCall]
	// A mutation stays active, as it does behind the fence of a move.
	isMutation bool
}

// testCell is an Executor. Its recorded fields are stable after synctest.Wait.
type testCell struct {
	*Queue[*testCall]
	// callDuration is the simulated disk time of one call.
	callDuration time.Duration

	mutex        sync.Mutex
	executed     []*testCall
	maxBatchSize int
	refusals     map[string][]*cellindexv1.Error
}

func newTestCell(t *testing.T) *testCell {
	controller := NewController(scheduling.NewLoop(), nil)
	cell := &testCell{refusals: make(map[string][]*cellindexv1.Error)}
	cell.Queue = NewQueue(controller, cell)
	t.Cleanup(controller.Close)
	t.Cleanup(cell.Close)
	return cell
}

func (c *testCell) Execute(calls []*testCall) {
	c.mutex.Lock()
	c.executed, c.maxBatchSize = append(c.executed, calls...), max(c.maxBatchSize, len(calls))
	c.mutex.Unlock()
	for _, call := range calls {
		c.controller.loop.PrepareToBlock()
		time.Sleep(c.callDuration)
		if !call.isMutation {
			c.Release(&call.ticket)
		}
	}
}

func (c *testCell) Refuse(call *testCall, reason *cellindexv1.Error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refusals[call.ticket.Account] = append(c.refusals[call.ticket.Account], reason)
}

func newReads(account string, count int) (tickets []*Ticket[*testCall]) {
	for range count {
		call := &testCall{}
		call.ticket = Ticket[*testCall]{
			Call:        call,
			Account:     account,
			Cost:        1,
			ArrivalTime: time.Now(),
			ExpiryTime:  time.Now().Add(time.Hour),
		}
		tickets = append(tickets, &call.ticket)
	}
	return tickets
}

func newMutations(account string, count, size int) []*Ticket[*testCall] {
	tickets := newReads(account, count)
	for _, ticket := range tickets {
		ticket.Call.isMutation, ticket.Size = true, size
	}
	return tickets
}

func TestQueue_BoundsTheBatchesThatWaitForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell := newTestCell(t)
		cell.callDuration = time.Minute
		for range maxBatches + 3 {
			cell.Enqueue(newReads("a", 1))
			time.Sleep(4 * time.Millisecond)
		}
		require.Equal(t, Stats{QueuedCalls: 3, Batches: maxBatches, ExecutedCalls: maxBatches}, cell.Stats())
	})
}

func TestQueue_RefusesOnlyTheOverloadingAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// At three times the capacity, a new call waits for twice the duration of the overload.
		const roundCount = int(initialQueueDelay / 2 / (10 * time.Millisecond))
		cell := newTestCell(t)
		cell.callDuration = 10 * time.Millisecond
		cell.unitDuration = cell.callDuration
		for range roundCount {
			cell.Enqueue(newReads("busy", 3*maxBatches))
			cell.Enqueue(newReads("quiet", 2))
			time.Sleep(cell.callDuration)
		}
		synctest.Wait()
		require.Zero(t, len(cell.refusals["quiet"]))
		require.Contains(t, cell.refusals["busy"], errAccountBacklog)
		require.Greater(t, len(cell.executed), roundCount*maxBatches*9/10)
	})
}

func TestQueue_HeldMutationsDoNotBlockOtherAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell := newTestCell(t)
		cell.Enqueue(newMutations("moving", maxActiveCallsPerAccount+10, 100))
		cell.Enqueue(newMutations("other", 1, 100))
		synctest.Wait()
		require.Equal(t, Stats{QueuedCalls: 10, ExecutedCalls: maxActiveCallsPerAccount + 1}, cell.Stats())
	})
}

func TestQueue_SuspendedCallsBlockAndDisplaceNoOtherAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callSize = 1 << 20
		cell := newTestCell(t)
		var suspended []*Ticket[*testCall]
		for _, ticket := range newMutations("waiting", maxHeldSize/callSize, callSize) {
			ticket.Cost = 1001
			cell.Enqueue([]*Ticket[*testCall]{ticket})
			synctest.Wait()
			if len(cell.executed) > len(suspended) {
				cell.Suspend(ticket)
				cell.Suspend(ticket)
				suspended = append(suspended, ticket)
			}
		}
		require.Len(t, suspended, maxBacklogSize/callSize)

		ownScan := newMutations("other", 1, 100)
		cell.Enqueue(ownScan)
		synctest.Wait()
		cell.Suspend(ownScan[0])
		suspended = append(suspended, ownScan[0])
		cell.Enqueue(newReads("other", 5))
		synctest.Wait()
		require.Len(t, cell.executed, len(suspended)+5)
		for _, ticket := range suspended {
			cell.Release(ticket)
		}
		require.Empty(t, cell.suspendedSizes)
		require.Equal(t, []int{0, 0, 0}, []int{cell.heldSize, cell.activeSize, cell.activeCost})
	})
}

func TestQueue_BoundsMemoryAndReservesSomeForOtherAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callSize = 1 << 20
		cell := newTestCell(t)
		cell.Enqueue(newMutations("busy", maxBacklogSize/callSize+2, callSize))
		cell.Enqueue(newMutations("quiet", 1, callSize))
		synctest.Wait()
		require.Equal(t, map[string][]*cellindexv1.Error{"busy": {errQueueFull, errQueueFull}}, cell.refusals)
		require.Len(t, cell.executed, maxActiveSize/callSize)
	})
}

func TestQueue_LowersDelayLimitOnceFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell := newTestCell(t)
		cell.Enqueue(newMutations("large", 1, maxActiveSize))
		synctest.Wait()
		cell.Enqueue(newReads("delayed", minRefusedBacklog))
		time.Sleep(2 * maxQueueDelay)
		cell.Enqueue(newReads("delayed", 1))
		require.Empty(t, cell.refusals)

		cell.Enqueue(newMutations("large", 2, maxBacklogSize-maxActiveSize))
		cell.Enqueue(newReads("delayed", 1))
		require.Equal(t,
			map[string][]*cellindexv1.Error{"large": {errQueueFull}, "delayed": {errAccountBacklog}},
			cell.refusals,
		)
	})
}

func TestQueue_DropsCallThatExpiredWhileQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell := newTestCell(t)
		tickets := newMutations("a", 2, maxActiveSize)
		cell.Enqueue(tickets)
		time.Sleep(2 * time.Hour)
		cell.Release(tickets[0])
		synctest.Wait()
		require.Equal(t, []*testCall{tickets[0].Call}, cell.executed)
		require.Equal(t, []*cellindexv1.Error{errExpired}, cell.refusals["a"])
		require.Zero(t, cell.heldSize)
	})
}

func TestQueue_RequeuedCallPrecedesItsAccountAndCanExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell := newTestCell(t)
		tickets := newMutations("a", 2, maxActiveSize)
		tickets[1].ExpiryTime = time.Now().Add(3 * time.Hour)
		cell.Enqueue(tickets)
		for range 2 {
			synctest.Wait()
			cell.Requeue(tickets[0])
			time.Sleep(2 * time.Hour)
		}
		synctest.Wait()
		require.Equal(t, []*testCall{tickets[0].Call, tickets[0].Call, tickets[1].Call}, cell.executed)
		cell.Close()
		cell.Requeue(tickets[1])
		require.Equal(t, []*cellindexv1.Error{errExpired, errClosed}, cell.refusals["a"])
		require.Zero(t, cell.heldSize)
	})
}
