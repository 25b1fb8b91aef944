package callserver

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/node/admission"
	"github.com/vokara/cellindex/internal/node/callstats"
)

// maxUnsentReplySize is the backlog of replies on a connection beyond which its
// listings are refused: a cell can produce pages faster than a network sends them.
const maxUnsentReplySize = 4 << 20

// Reads that have already started, or that a proxy has forwarded, can still overflow the stream and so close
// it. Beyond maxReadReplyBacklog, their replies are replaced with a refusal if they exceed maxSmallReplySize.
const (
	maxReadReplyBacklog = 16 << 20
	maxSmallReplySize   = 4 << 10
)

var errSlowClient = cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
	"over %d MiB of earlier replies wait to be sent to this client", maxUnsentReplySize>>20)

// executor connects the admission queue of one cell to whichever replica of it the node hosts.
type executor struct {
	id         routing.CellID
	findCell   func(routing.CellID) CellReplica
	loop       *scheduling.Loop
	queue      *admission.Queue[*call]
	statistics *callstats.CellStats
	probes     heldProbes
	load       loadMeter
}

func newExecutor(server *Server, id routing.CellID) *executor {
	e := &executor{id: id, findCell: server.config.FindCell, statistics: server.config.Statistics.GetCell(id)}
	e.probes.findCell = func() CellReplica { return e.findCell(id) }
	e.loop, e.load.coreCount = server.config.Loop, server.config.CoreCount
	e.probes.closed = server.ctx.Done()
	e.queue = admission.NewQueue(server.controller, e)
	return e
}

func (e *executor) Execute(calls []*call) {
	hosted := e.findCell(e.id)
	cellCalls := make([]*cell.Call, 0, len(calls))
	startTime := time.Now()
	for _, c := range calls {
		c.startTime = startTime
		c.reply.QueueDelayMilliseconds = uint32(startTime.Sub(c.ticket.ArrivalTime).Milliseconds())
		switch {
		case hosted == nil:
			c.CompleteCall(&cell.Result{Error: newNotHostedError(e.id)}, startTime)
		case c.ticket.Cost > 1 && c.stream.QueuedSize() > maxUnsentReplySize:
			c.CompleteCall(&cell.Result{Error: errSlowClient}, startTime)
		default:
			c.cellCall.ExpiryTime = c.ticket.ExpiryTime
			cellCalls = append(cellCalls, &c.cellCall)
		}
	}
	if len(cellCalls) > 0 {
		hosted.Submit(cellCalls...)
	}
}

// isSaturated returns the value of Reply.saturated. A replica that needs several cores shares each read round among
// dozens of reads, so it reports it before its loop has a lasting backlog.
func (e *executor) isSaturated() bool {
	return e.loop.IsSaturated() || e.loop.NeedsSeveralCores() && e.load.hasSaturatingCost.Load()
}

func (e *executor) Refuse(c *call, reason *cellindexv1.Error) { c.fail(reason) }
