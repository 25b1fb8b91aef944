// Package termstart stores the starts of Raft terms on nodes outside their cell.
//
// A member that misses an election can keep entries that the new leader has discarded, and its own files do
// not show that. The leader therefore stores the start of its term on other nodes, where a recovery finds it.
package termstart

import (
	"context"
	"errors"
	"log/slog"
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
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// maxTermStartCount bounds the file of a node at about 100 KiB. The oldest start is deleted first.
	maxTermStartCount = 4096
	// termStartRackCount is the number of racks that get a copy, if the region has as many.
	termStartRackCount = 5
	// termStartDelay spares the copies of an election in which every member takes part.
	termStartDelay = 100 * time.Millisecond
	// maxTermStartRetryDelay bounds the backoff while a rack does not answer.
	maxTermStartRetryDelay = time.Minute
	callTimeout            = time.Second
)

// Config configures a Store.
type Config struct {
	Directory *datadir.Directory
	Maps      *mapstore.Store
	Pool      *transport.Pool
	Logger    *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	config    Config
	file      atomicfile.ChecksummedFile
	writeSlot *semaphore.Weighted
	// stored is immutable.
	stored atomic.Pointer[peerpb.TermStartTable]
}

// Open reads the term starts that other nodes have stored on this one.
func Open(config Config) *Store {
	s := &Store{
		config:    config,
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

// ListTermStarts returns the stored starts of every incarnation of cell.
func (s *Store) ListTermStarts(cell routing.CellID) []*peerpb.TermStart {
	return slices.DeleteFunc(slices.Clone(s.stored.Load().TermStarts), func(start *peerpb.TermStart) bool {
		return start.CellId != uint32(cell)
	})
}

func (s *Store) addTermStart(ctx context.Context, start *peerpb.TermStart) error {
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
func (s *Store) StoreTermStart(
	ctx context.Context, request *peerpb.StoreTermStartRequest,
) (*peerpb.StoreTermStartResponse, error) {
	if _, err := s.config.Directory.CheckTarget(request.Target); err != nil {
		return nil, err
	}
	if request.TermStart == nil {
		return nil, status.Error(codes.InvalidArgument, "term_start is absent")
	}
	return &peerpb.StoreTermStartResponse{}, s.addTermStart(ctx, request.TermStart)
}

// PublishTermStart stores the start of the term of leader on one node per rack, unless every member
// has stored it. term ends with the leadership.
func (s *Store) PublishTermStart(term context.Context, leader *replica.Replica) {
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
		recipients := s.chooseRecipients(descriptor, holders)
		for _, node := range peer.CallAll(term, s.config.Pool, recipients, callTimeout,
			func(ctx context.Context, node routing.Node, connection *grpc.ClientConn) (routing.Node, error) {
				target := s.config.Directory.NewTarget(node.Name, routing.CellID(start.CellId))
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

// chooseRecipients returns random nodes without a member, in the racks and zones that holders leave out.
func (s *Store) chooseRecipients(descriptor *peerpb.CellDescriptor, holders []routing.Node) []routing.Node {
	routingMap := s.config.Maps.Current()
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
