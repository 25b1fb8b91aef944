package callserver

import (
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/prefetch"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/node/admission"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

type ticket = admission.Ticket[*call]

// call holds what each layer needs for one call, in one pooled object.
type call struct {
	stream *transport.Stream
	// executor is nil unless the call is for a replica of this node.
	executor *executor
	message  callpb.Call
	ticket   ticket
	cellCall cell.Call
	reply    callpb.Reply
	// voter is the storage of reply.Voter.
	voter callpb.VoterState
	// proxyCandidate is the connection of a call that arrived directly, and shared its frame with few others.
	proxyCandidate *connection
	// visibility is nil if the client may see the object keys of every account.
	visibility *routing.Visibility
	// startTime is when the call left the admission queue.
	startTime time.Time
}

var callPool = sync.Pool{New: func() any { return new(call) }}

// newCall returns a call that is valid until its reply is sent.
func newCall(stream *transport.Stream) *call {
	c := callPool.Get().(*call)
	c.stream = stream
	return c
}

// completeRequest returns the request with the fields that the client sent beside it.
func (c *call) completeRequest() *cellindexv1.Request {
	request := c.message.Request
	if c.message.RequestId != "" && request.IsMutation() {
		request.SetRequestID(c.message.RequestId)
	}
	if c.message.CommitDeadline != 0 && request.IsMutation() {
		request.SetCommitDeadline(c.message.CommitDeadline)
	}
	return request
}

// prepare describes a valid call to admission and to its cell. It computes the
// routing key itself, so that no client can choose where a request is stored.
func (c *call) prepare(hasher routing.Hasher, size int, now time.Time) {
	request := c.message.Request
	c.ticket = ticket{
		Call:        c,
		Account:     request.Account(),
		Cost:        index.EstimateCost(request),
		Size:        size,
		IsWrite:     request.IsMutation(),
		ArrivalTime: now,
		ExpiryTime:  now.Add(time.Duration(c.message.TimeoutMilliseconds) * time.Millisecond),
	}
	key, spanScoped := request.StartKey()
	if !spanScoped {
		key = hasher.Key(c.ticket.Account, request.Bucket())
	}
	c.cellCall = cell.Call{
		Request:               request,
		Key:                   key,
		LacksPartitionSupport: !c.message.SupportsPartitions,
		GeneratedID:           c.message.RequestId != "",
		GeneratedDeadline:     c.message.CommitDeadline != 0,
		DeletionKeys:          c.message.DeletionKeys,
		HandoffProof:          c.message.HandoffProof,
		AllowsFollower:        c.message.AllowFollower,
		FollowerReadCount:     int(min(c.message.FollowerReadCount, callpb.MaxFollowerReadCount)),
		Completer:             c,
		OwnerMemory:           prefetch.GetBytes(c),
		ChecksTerm:            c.message.ChecksTerm,
		AttemptDeadline: cell.AttemptDeadline{
			Clock: cell.ClockID(c.message.ClockId), Time: time.Duration(c.message.AttemptDeadline),
		},
	}
}

// CompleteCall sends the cell's result.
func (c *call) CompleteCall(result *cell.Result, now time.Time) {
	c.executor.queue.Release(&c.ticket)
	queued, executed := c.startTime.Sub(c.ticket.ArrivalTime), now.Sub(c.startTime)
	c.executor.statistics.RecordCall(&c.message, queued, executed)
	if c.message.ReportTiming {
		c.reply.Timing = &callpb.Timing{QueueNanoseconds: int64(queued), ExecutionNanoseconds: int64(executed)}
	}
	c.executor.load.recordDelay(queued + executed)
	c.reportLoad(now)
	c.reply.Response, c.reply.Error, c.reply.SpanTime = result.Response, result.Error, int64(result.SpanTime)
	c.reply.ClockId, c.reply.HistoryId = uint64(result.Clock), uint64(result.HistoryID)
	if c.message.ReportSpan && result.SpanTime != 0 {
		c.reply.Span = result.Span.Proto()
	}
	if result.UncheckedTerm != nil {
		c.describeVoter(result.UncheckedTerm)
	}
	response := result.Response
	c.sendReply(&c.reply)
	index.RecycleResponse(response)
}

// reportLoad tells the client whether to omit term checks, spread its reads and use a proxy.
// A reply without it ends all three.
func (c *call) reportLoad(now time.Time) {
	c.reply.Saturated = c.executor.isSaturated()
	c.reply.Hot = c.executor.load.isHot(now)
	if c.reply.Hot && c.proxyCandidate != nil {
		c.reply.ProxyAddress = c.proxyCandidate.chooseProxy(now)
	}
}

// RepeatCall returns the call to admission, so that its second execution is also scheduled and can expire.
func (c *call) RepeatCall() {
	if c.message.Request.IsLongPoll() {
		c.ticket.ArrivalTime = time.Now()
	}
	c.executor.queue.Requeue(&c.ticket)
}

// RecordEvaluation lets admission pass another write to the leader.
func (c *call) RecordEvaluation() { c.executor.queue.RecordEvaluation(&c.ticket) }

// SuspendCall lets other accounts' calls use the capacity of this one.
func (c *call) SuspendCall() { c.executor.queue.Suspend(&c.ticket) }

// fail answers a call that admission does not count as active.
func (c *call) fail(failure *cellindexv1.Error) {
	if c.executor != nil {
		c.reportLoad(time.Now())
	}
	c.reply.Error = failure
	c.sendReply(&c.reply)
}

// sendReply ends the call, which the caller must not use afterwards.
func (c *call) sendReply(reply *callpb.Reply) {
	reply.Id, reply.Cell = c.message.Id, c.message.Cell
	if c.visibility != nil {
		hideOtherAccounts(reply, *c.visibility)
	}
	var refusal, err error
	switch {
	case c.message.Request.IsMutation():
		err = c.stream.Send(reply)
	case c.stream.QueuedSize() > maxReadReplyBacklog && reply.SizeVT() > maxSmallReplySize:
		refusal = errSlowClient
	default:
		refusal, err = c.stream.SendReadReply(reply)
	}
	if refusal != nil {
		reason := cellindexv1.AsError(refusal)
		err = c.stream.Send(&callpb.Reply{Id: reply.Id, Cell: reply.Cell, Error: reason, Hot: reply.Hot})
	}
	// The client retries the calls of a closed stream, but would wait for a dropped reply.
	if err != nil {
		c.stream.Close()
	}
	*c = call{}
	callPool.Put(c)
}
