package replicahost

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// A member that misses an election can keep entries that the new leader has discarded, and its own files do
// not show that. The leader therefore stores the start of its term on other nodes, where a recovery finds it.

const (
	// maxTermStartCount bounds the file of a node at about 100 KiB. The oldest start is deleted first.
	maxTermStartCount = 4096
	// termStartRackCount is the number of racks that get a copy, if the region has as many.
	termStartRackCount = 5
	// termStartDelay spares the copies of an election in which every member takes part.
	termStartDelay = 100 * time.Millisecond
	// maxTermStartRetryDelay bounds the backoff while a rack does not answer.
	maxTermStartRetryDelay = time.Minute
)

// termStartStore is safe for concurrent use.
type termStartStore struct {
	file      atomicfile.ChecksummedFile
	writeSlot *semaphore.Weighted
	// stored is immutable.
	stored atomic.Pointer[peerpb.TermStartTable]
}

func openTermStartStore(config Config) *termStartStore {
	s := &termStartStore{
		file:      atomicfile.ChecksummedFile{FS: config.Directory.FS(), Path: config.Directory.Path("term-starts")},
		writeSlot: semaphore.NewWeighted(1),
	}
	table := &peerpb.TermStartTable{}
	content, err := s.file.ReadContent()
	if err == nil {
		err = table.UnmarshalVT(content)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		config.Logger.Warn("ignoring unreadable term starts", "error", err)
	}
	s.stored.Store(table)
	return s
}

func (s *termStartStore) listTermStarts(cell routing.CellID) []*peerpb.TermStart {
	return slices.DeleteFunc(slices.Clone(s.stored.Load().TermStarts), func(start *peerpb.TermStart) bool {
		return start.CellId != uint32(cell)
	})
}

func (s *termStartStore) addTermStart(ctx context.Context, start *peerpb.TermStart) error {
	if err := s.writeSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.writeSlot.Release(1)
	starts := s.stored.Load().TermStarts
	if slices.ContainsFunc(starts, start.EqualVT) {
		return nil
	}
	kept := slices.Clip(starts[max(len(starts)+1-maxTermStartCount, 0):])
	table := &peerpb.TermStartTable{TermStarts: append(kept, start)}
	content, err := table.MarshalVT()
	if err == nil {
		err = s.file.WriteContent(content)
	}
	if err == nil {
		s.stored.Store(table)
	}
	return err
}

// StoreTermStart implements peerpb.HostServiceServer.
func (h *Host) StoreTermStart(
	ctx context.Context, request *peerpb.StoreTermStartRequest,
) (*peerpb.StoreTermStartResponse, error) {
	if _, err := h.checkTarget(request.Target); err != nil {
		return nil, err
	}
	if request.TermStart == nil {
		return nil, status.Error(codes.InvalidArgument, "term_start is absent")
	}
	return &peerpb.StoreTermStartResponse{}, h.termStarts.addTermStart(ctx, request.TermStart)
}

// selectTermStarts returns those that belong to the incarnation of manifest.
func selectTermStarts(termStarts []*peerpb.TermStart, manifest *peerpb.ReplicaManifest) []*peerpb.TermStart {
	return slices.DeleteFunc(slices.Clone(termStarts), func(start *peerpb.TermStart) bool {
		return start.Incarnation != manifest.GetCell().GetIncarnation()
	})
}

// PublishTermStart stores the start of the term of leader on one node per rack, unless every member
// has stored it. term ends with the leadership.
func (h *Host) PublishTermStart(term context.Context, leader *replica.Replica) {
	first, err := leader.WaitForTermStart(term)
	if err != nil || !concurrent.Sleep(term, termStartDelay) {
		return
	}
	descriptor := leader.Descriptor()
	start := &peerpb.TermStart{
		CellId: descriptor.CellId, Incarnation: descriptor.Incarnation,
		Term: first.Term, FirstIndex: first.PreviousIndex + 1,
	}
	var holders []routing.Node
	for delay := termStartDelay; leader.MayHaveDiscardedEntries(); delay = min(2*delay, maxTermStartRetryDelay) {
		recipients := h.chooseTermStartRecipients(descriptor, holders)
		for _, node := range peer.CallAll(term, h.config.Pool, recipients, probeTimeout,
			func(ctx context.Context, node routing.Node, connection *grpc.ClientConn) (routing.Node, error) {
				target := newTarget(h.config.Directory, node.Name, routing.CellID(start.CellId))
				request := &peerpb.StoreTermStartRequest{Target: target, TermStart: start}
				_, err := peerpb.NewHostServiceClient(connection).StoreTermStart(ctx, request)
				return node, err
			}) {
			holders = append(holders, node)
		}
		if !concurrent.Sleep(term, delay) {
			return
		}
	}
}

// chooseTermStartRecipients returns random nodes without a member, in the racks and zones that holders leave out.
func (h *Host) chooseTermStartRecipients(descriptor *peerpb.CellDescriptor, holders []routing.Node) []routing.Node {
	routingMap := h.config.Maps.Current()
	if routingMap == nil {
		return nil
	}
	nodes := routingMap.Nodes()
	topology := routing.NewTopology(nodes, routing.NodeRoles{})
	nodes = slices.DeleteFunc(nodes, func(node routing.Node) bool {
		return peerpb.FindMemberOn(descriptor.Members, node.Name) != nil
	})
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return topology.SelectSpread(nodes, holders, termStartRackCount-len(holders))
}
