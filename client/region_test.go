package client

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

const (
	testBucket    = "photos"
	replicaCount  = 3
	fakeCellCount = 2
)

// fakeRegion implements the call protocol for two cells on three nodes each,
// with leaders, terms and ownership set by the test. Each bucket holds one
// counter, which PutObject increments and both it and GetObject return.
type fakeRegion struct {
	t       *testing.T
	network *countedNetwork
	maps    *countedMapStore

	// mutex guards the fields below, and those of the cells and nodes.
	mutex    sync.Mutex
	cells    map[CellID]*fakeCell
	owners   *routing.Map
	moved    map[routing.Key]*cellindexv1.Redirect
	counters map[string]int
	results  map[string]*cellindexv1.Response
	// spanTimeOrigin is the simulated time at which span time was 0.
	spanTimeOrigin time.Time
	historyID      uint64
	// attempts holds every call that a leader received.
	attempts   []*callpb.Call
	probeCount int
	// reachesLeaders lets followers forward to their leader, even if the client cannot reach it.
	reachesLeaders bool
	// timeOffsets shifts the span time of accounts.
	timeOffsets map[string]time.Duration
	// refuse, if set, can fail a call before it is executed.
	refuse func(*callpb.Call) *cellindexv1.Error
	// isAccountLimited is the Reply.account_rate_limited of the failures of refuse.
	isAccountLimited bool
	// split, if set, answers the calls to splitBucket.
	split *fakeSplitBucket
}

type countedNetwork struct {
	*transporttest.Network
	dialCount atomic.Int64
}

func (n *countedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	return n.Network.Dial(ctx, address)
}

type countedMapStore struct {
	*mapstore.Store
	// Polls up to the number lastSilentPoll get no answer.
	pollCount, lastSilentPoll atomic.Int64
}

func (s *countedMapStore) GetRoutingMap(
	ctx context.Context,
	request *cellindexv1.GetRoutingMapRequest,
) (*cellindexv1.RoutingMapUpdate, error) {
	pollNumber := s.pollCount.Add(1)
	if pollNumber <= s.lastSilentPoll.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Store.GetRoutingMap(ctx, request)
}

type fakeCell struct {
	id    CellID
	nodes []*fakeNode
	// staleRedirect, if set, replaces the cell's redirects.
	staleRedirect *cellindexv1.Redirect
	// voterCount, if set, replaces replicaCount in Reply.voter.
	voterCount int
}

type fakeNode struct {
	region  *fakeRegion
	cell    *fakeCell
	address string
	server  *transport.Server
	state   *callpb.ReplicaState
	// readCount counts the object reads that the node has received.
	readCount int
	// silent nodes execute calls and send no replies.
	silent bool
	// losesForwardedReplies makes a proxy forward calls, and then report that it cannot reach their replica.
	losesForwardedReplies bool
	// resumeSignal, unless it is nil, keeps the node from reading its streams until it is closed.
	resumeSignal chan struct{}
	// These are the values of Reply.hot, Reply.saturated and Reply.proxy_address.
	hot, saturated bool
	proxyAddress   string
	// staleCounter, if not 0, makes the node a deposed leader that is unaware of it.
	staleCounter int
	// replyDelay postpones the replies to calls, but not those to pings.
	replyDelay time.Duration
	probeDelay time.Duration
	// queueDelay is the value of Reply.queue_delay_milliseconds.
	queueDelay time.Duration
	// forwardDelay postpones the replies to the calls and probes that the node forwards.
	forwardDelay time.Duration
	// checkCount counts the term checks, and checkDelay postpones their answers.
	checkCount int
	checkDelay time.Duration
	// editVoter, if set, changes the node's answers to term checks.
	editVoter func(*callpb.Reply)
}

// runWithRegion runs test on a simulated clock.
func runWithRegion(t *testing.T, test func(t *testing.T, region *fakeRegion)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFakeRegion(t)) })
}

func newFakeRegion(t *testing.T) *fakeRegion {
	r := &fakeRegion{
		t:              t,
		network:        &countedNetwork{Network: transporttest.NewNetwork()},
		maps:           &countedMapStore{Store: mapstore.Open(mapstore.Config{})},
		cells:          make(map[CellID]*fakeCell),
		moved:          make(map[routing.Key]*cellindexv1.Redirect),
		counters:       make(map[string]int),
		results:        make(map[string]*cellindexv1.Response),
		spanTimeOrigin: time.Now().Add(-24 * time.Hour),
	}
	hasher := routingtest.NewHasher(t, 1)
	config := routing.MapConfig{
		RegionID: "region-1",
		Version:  routing.Version{ControlEpoch: 1, Sequence: 1},
		Hasher:   hasher,
		Cells:    []routing.Cell{{ID: routing.ControlCell, Nodes: []string{"node-1-1"}}},
		Routes:   routing.InitialRoutes(fakeCellCount),
	}
	for id := CellID(1); id <= fakeCellCount; id++ {
		r.cells[id] = &fakeCell{id: id}
		mapped := routing.Cell{ID: id}
		for i := range replicaCount {
			address, zone := r.addNode(id).address, fmt.Sprint("zone-", i+1)
			config.Nodes = append(config.Nodes,
				routing.Node{Name: address, Rack: address, Zone: zone, Address: address})
			mapped.Nodes = append(mapped.Nodes, address)
		}
		config.Cells = append(config.Cells, mapped)
		r.electLeader(r.cells[id].nodes[0], r.cells[id].nodes[1:]...)
	}
	routingMap, err := routing.NewMap(config)
	require.NoError(t, err)
	r.owners = routingMap
	require.NoError(t, r.maps.Set(r.owners))
	return r
}

// addNode starts a follower that the routing map does not list.
func (r *fakeRegion) addNode(id CellID) *fakeNode {
	cell := r.cells[id]
	replicaID := uint64(len(cell.nodes) + 1)
	node := &fakeNode{
		region:  r,
		cell:    cell,
		address: fmt.Sprintf("node-%d-%d", id, replicaID),
		state:   &callpb.ReplicaState{Incarnation: 1, Term: 1, ReplicaId: replicaID},
	}
	node.startServer()
	cell.nodes = append(cell.nodes, node)
	return node
}

func (n *fakeNode) startServer() {
	r := n.region
	server, err := transport.Listen(transport.ServerConfig{Network: r.network, Address: n.address})
	require.NoError(r.t, err)
	r.t.Cleanup(server.Stop)
	cellindexv1.RegisterRoutingServiceServer(server.GRPC(), r.maps)
	server.Handle(callpb.Protocol, func(*transport.Stream) (transport.Receiver, error) { return n, nil })
	server.Serve()
	n.server = server
}

func (r *fakeRegion) findNode(address string) *fakeNode {
	nodes := slices.Concat(r.cells[1].nodes, r.cells[2].nodes)
	return nodes[slices.IndexFunc(nodes, func(node *fakeNode) bool { return node.address == address })]
}

// updateState changes the region after all pending messages have been handled.
func (r *fakeRegion) updateState(change func()) {
	synctest.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

// electLeader starts a new term of which only leader and voters know.
func (r *fakeRegion) electLeader(leader *fakeNode, voters ...*fakeNode) {
	r.updateState(func() {
		term := voters[0].state.Term + 1
		for _, voter := range voters {
			voter.state.Term, voter.state.IsLeader, voter.state.LeaderAddress = term, false, leader.address
		}
		leader.state.Term, leader.state.IsLeader, leader.state.LeaderAddress = term, true, ""
	})
}

func (r *fakeRegion) getSpan(account string) routing.Span {
	return routing.SingleKeySpan(r.owners.Hasher().Key(account, testBucket))
}

// moveBucket changes the owner of an account's bucket, and not the routing map.
func (r *fakeRegion) moveBucket(account string, destination CellID) {
	span := r.getSpan(account)
	r.updateState(func() {
		r.moved[span.First] = &cellindexv1.Redirect{
			Span:  span.Proto(),
			Cell:  uint32(destination),
			Epoch: 2,
			Proof: []byte("proof"),
		}
	})
}

func (r *fakeRegion) publishChange(change routing.Change) {
	next, err := r.maps.Current().Apply(change)
	require.NoError(r.t, err)
	require.NoError(r.t, r.maps.Set(next))
}

// findAccount returns an account whose bucket starts in cell.
func (r *fakeRegion) findAccount(cell CellID, excluded ...string) string {
	for i := 0; ; i++ {
		account := "account-" + strconv.Itoa(i)
		if r.owners.Lookup(r.getSpan(account).First.Start()).Cell == cell && !slices.Contains(excluded, account) {
			return account
		}
	}
}

// takeAttempts returns and forgets the calls that leaders have received.
func (r *fakeRegion) takeAttempts() (attempts []*callpb.Call) {
	r.updateState(func() { attempts, r.attempts = r.attempts, nil })
	return attempts
}

func (r *fakeRegion) connectClient(config Config) *Client {
	config.Endpoints, config.Network = []string{"node-1-1", "node-2-1"}, r.network
	connected, err := New(r.t.Context(), config)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { connected.Close() })
	return connected
}

// pauseProcess makes the node ignore even the pings of its streams, from their next message on.
func (n *fakeNode) pauseProcess() (resume func()) {
	resumeSignal := make(chan struct{})
	n.region.updateState(func() { n.resumeSignal = resumeSignal })
	resume = sync.OnceFunc(func() { close(resumeSignal) })
	n.region.t.Cleanup(resume)
	return resume
}

func (n *fakeNode) waitUntilResumed() {
	n.region.mutex.Lock()
	resumeSignal := n.resumeSignal
	n.region.mutex.Unlock()
	if resumeSignal != nil {
		<-resumeSignal
	}
}

func (n *fakeNode) Closed(*transport.Stream, error) {}

func (n *fakeNode) Receive(stream *transport.Stream, messages [][]byte) error {
	n.waitUntilResumed()
	n.region.mutex.Lock()
	defer n.region.mutex.Unlock()
	for _, message := range messages {
		received := &callpb.Call{}
		if err := received.UnmarshalVT(message); err != nil {
			return err
		}
		recipient := n.region.findNode(cmp.Or(received.ForwardAddress, n.address))
		if received.Forward && n.region.reachesLeaders {
			recipient = n.region.findNode(cmp.Or(n.state.LeaderAddress, n.address))
		}
		reply := &callpb.Reply{Id: received.Id, Cell: received.Cell, Hot: recipient.hot, ProxyAddress: n.proxyAddress}
		reply.Saturated, reply.QueueDelayMilliseconds = recipient.saturated, uint32(recipient.queueDelay.Milliseconds())
		recipient.handleCall(received, reply)
		if reply.Replica != nil && recipient != n {
			reply.Replica = reply.Replica.CloneVT()
			reply.Replica.Forwarded = true
		}
		if n.losesForwardedReplies && received.ForwardAddress != "" {
			reply = &callpb.Reply{Id: received.Id, Cell: received.Cell, LeaveProxy: true, ProxyFailed: true}
			reply.Error = cellindexv1.NewError(cellindexv1.Error_OUTCOME_UNKNOWN, "the replica is unreachable")
		}
		if n.silent {
			continue
		}
		var delay time.Duration
		if recipient != n {
			delay = n.forwardDelay
		}
		if received.Kind == callpb.Call_EXECUTE {
			delay += n.replyDelay
		}
		if received.Kind == callpb.Call_TERM_CHECK {
			delay += n.checkDelay
		}
		if received.Kind == callpb.Call_PROBE {
			delay += n.probeDelay
		}
		if delay > 0 {
			time.AfterFunc(delay, func() { _ = stream.Send(reply) })
			continue
		}
		if err := stream.Send(reply); err != nil {
			return err
		}
	}
	return nil
}

func (n *fakeNode) handleCall(received *callpb.Call, reply *callpb.Reply) {
	isProbe := received.Kind == callpb.Call_PROBE
	if isProbe {
		reply.Replica = n.state
		n.region.probeCount++
	}
	if received.Request.IsObjectRead() {
		n.readCount++
	}
	switch {
	case received.Kind == callpb.Call_PING:
	case CellID(received.Cell) != n.cell.id:
		reply.Error = cellindexv1.NewError(cellindexv1.Error_NOT_LEADER, "not hosted")
	case isProbe:
	case received.Kind == callpb.Call_TERM_CHECK:
		n.checkCount++
		reply.Voter = n.describeVoter()
		if n.editVoter != nil {
			n.editVoter(reply)
		}
	case received.AllowFollower:
		reply.Response, reply.Error = n.executeCall(received, reply)
	case !n.state.IsLeader, n.staleCounter != 0 && !received.ChecksTerm:
		reply.Error = cellindexv1.NewError(cellindexv1.Error_NOT_LEADER, "not the leader")
		reply.Error.Leader = n.state.LeaderAddress
	default:
		n.region.attempts = append(n.region.attempts, received)
		reply.Response, reply.Error = n.executeCall(received, reply)
		if received.ChecksTerm && reply.SpanTime != 0 {
			reply.Voter = n.describeVoter()
		}
	}
}

func (n *fakeNode) describeVoter() *callpb.VoterState {
	return &callpb.VoterState{
		Incarnation:       n.state.Incarnation,
		Term:              n.state.Term,
		DescriptorVersion: 1,
		VoterCount:        uint32(max(n.cell.voterCount, replicaCount)),
		ReplicaId:         n.state.ReplicaId,
	}
}

func (n *fakeNode) executeCall(received *callpb.Call, reply *callpb.Reply) (*cellindexv1.Response, *cellindexv1.Error) {
	r, account := n.region, received.Request.Account()
	if received.Request.GetScanBuckets() != nil {
		return r.split.scanBuckets().Envelope(), nil
	}
	if received.Request.Bucket() == splitBucket {
		return r.split.executeCall(n.cell.id, received, reply)
	}
	span := r.getSpan(account)
	redirect := r.moved[span.First]
	if cmp.Or(CellID(redirect.GetCell()), r.owners.Lookup(span.Start()).Cell) != n.cell.id {
		failure := cellindexv1.NewError(cellindexv1.Error_WRONG_CELL, "not the owner")
		failure.Redirect = cmp.Or(n.cell.staleRedirect, redirect)
		return nil, failure
	}
	if r.refuse != nil {
		if failure := r.refuse(received); failure != nil {
			reply.AccountRateLimited = r.isAccountLimited
			return nil, failure
		}
	}
	reply.SpanTime = int64(time.Since(r.spanTimeOrigin) + r.timeOffsets[account])
	reply.ClockId = uint64(r.spanTimeOrigin.UnixNano())
	reply.HistoryId = r.historyID
	if received.ReportSpan {
		reply.Span = span.Proto()
	}
	if received.Request.GetPutObject().GetIfMatch() != "" {
		return nil, cellindexv1.NewError(cellindexv1.Error_PRECONDITION_FAILED, "a counter has no ETag")
	}
	if received.Request.IsMutation() {
		return r.incrementCounter(received, reply.SpanTime)
	}
	object := &cellindexv1.Object{VersionId: strconv.Itoa(cmp.Or(n.staleCounter, r.counters[account]))}
	return (&cellindexv1.GetObjectResponse{Object: object}).Envelope(), nil
}

func (r *fakeRegion) incrementCounter(
	received *callpb.Call,
	spanTime int64,
) (*cellindexv1.Response, *cellindexv1.Error) {
	requestID := cmp.Or(received.RequestId, received.Request.RequestID())
	deadline := cmp.Or(received.CommitDeadline, received.Request.CommitDeadline())
	switch {
	case received.CommitDeadline == 0 && received.Request.HistoryID() != r.historyID:
		return nil, cellindexv1.NewError(cellindexv1.Error_OUTCOME_UNKNOWN, "the deadline is of another history")
	case r.results[requestID] != nil:
	case deadline < spanTime:
		return nil, cellindexv1.NewError(cellindexv1.Error_DEADLINE_PASSED, "deadline has passed")
	case deadline > spanTime+int64(time.Minute):
		return nil, cellindexv1.NewError(cellindexv1.Error_DEADLINE_TOO_FAR_AHEAD, "deadline is too far ahead")
	default:
		account := received.Request.Account()
		r.counters[account]++
		r.results[requestID] = (&cellindexv1.PutObjectResponse{VersionId: strconv.Itoa(r.counters[account])}).Envelope()
	}
	return r.results[requestID], nil
}
