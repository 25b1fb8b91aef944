package callserver

import "github.com/vokara/cellindex/internal/cell"

// startFollowerReads passes calls to admission once their cells are ready to
// answer them as followers. Waiting before admission keeps the reading itself on
// the cell's workers, under the same limits as any other call.
func startFollowerReads(calls []*call) {
	for len(calls) > 0 {
		executor := calls[0].executor
		var tickets []*ticket
		var cellCalls []*cell.Call
		others := calls[:0]
		for _, c := range calls {
			if c.executor == executor {
				tickets, cellCalls = append(tickets, &c.ticket), append(cellCalls, &c.cellCall)
			} else {
				others = append(others, c)
			}
		}
		calls = others

		enqueue := func() { executor.queue.Enqueue(tickets) }
		if hosted := executor.findCell(executor.id); hosted != nil {
			hosted.PrepareFollowerReads(cellCalls, enqueue)
		} else {
			enqueue()
		}
	}
}
