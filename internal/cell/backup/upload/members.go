package upload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// The log of a new member starts at the snapshot from which it was built, which can be after
// the end of the backup. If it then leads, an older member uploads the entries between them.

const (
	// describeTimeout is well below the timeout of the order that CheckReplacement delays.
	describeTimeout = 300 * time.Millisecond
	// memberUploadTimeout applies to one segment with its tables.
	memberUploadTimeout = 30 * time.Second
)

var errNoAnswer = errors.New("it does not answer")

// member is a running replica of the node.
type member struct {
	ctx     context.Context
	replica *replica.Replica
	// calls counts the RPCs that use replica.
	calls sync.WaitGroup
}

// AddMember lets the leader of a cell upload from the log of running, until remove returns.
func (s *Service) AddMember(id routing.CellID, running *replica.Replica) (remove func()) {
	ctx, cancel := context.WithCancel(context.Background())
	added := &member{ctx: ctx, replica: running}
	s.setMember(id, added)
	return func() {
		s.setMember(id, nil)
		cancel()
		added.calls.Wait()
	}
}

func (s *Service) setMember(id routing.CellID, served *member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.members[id] = served
}

// acquireMember returns a member whose calls the caller must mark as done.
func (s *Service) acquireMember(log *peerpb.CellLog) (*member, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.members[routing.CellID(log.GetCellId())]
	if found == nil || log.RegionId != s.Config.GetRegionID() ||
		log.Incarnation != found.replica.Descriptor().GetIncarnation() {
		return nil, status.Errorf(codes.NotFound, "the node runs no replica of %v", log)
	}
	found.calls.Add(1)
	return found, nil
}

// DescribeMember implements peerpb.CellBackupServiceServer.
func (s *Service) DescribeMember(_ context.Context, request *peerpb.CellLog) (*peerpb.MemberDescription, error) {
	source, err := s.acquireMember(request)
	if err != nil {
		return nil, err
	}
	defer source.calls.Done()
	return s.describeReplica(source.replica)
}

func (s *Service) describeReplica(running *replica.Replica) (*peerpb.MemberDescription, error) {
	log, _ := running.Files()
	if log.LastIndex() == 0 {
		return nil, status.Error(codes.NotFound, "the replica has not received its snapshot")
	}
	return &peerpb.MemberDescription{
		FirstIndex:        log.FirstIndex(),
		ReplicaId:         running.TermState().ReplicaID,
		DirectoryId:       s.findDirectoryID(running),
		UptimeNanoseconds: int64(time.Since(s.startTime)),
	}, nil
}

// ShipSegment implements peerpb.CellBackupServiceServer.
func (s *Service) ShipSegment(
	ctx context.Context, request *peerpb.ShipSegmentRequest,
) (*peerpb.ShipSegmentResponse, error) {
	volume, err := backup.ParseVolumeName(request.Volume)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "volume %q: %v", request.Volume, err)
	}
	source, err := s.acquireMember(request.Log)
	if err != nil {
		return nil, err
	}
	defer source.calls.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(source.ctx, cancel)()
	region, err := s.OpenRegion(request.BackupUrl, request.Log.RegionId)
	if err != nil {
		return nil, err
	}
	defer region.Close()
	next := backup.NewSegment(volume, backup.Link{Index: request.FirstIndex - 1, Hash: request.PreviousHash})
	err = copyEntries(ctx, next, source.replica, request.LastIndex, region.OpenCell(routing.CellID(request.Log.CellId)))
	if errors.Is(err, errGap) {
		return nil, status.Error(codes.OutOfRange, err.Error())
	}
	if err == nil && next.IsEmpty() {
		err = fmt.Errorf("the replica has not applied entry %d", request.FirstIndex)
	}
	return &peerpb.ShipSegmentResponse{Segment: next.Name.String()}, err
}

func (s *Service) identifyLog(t *Term) *peerpb.CellLog {
	incarnation := t.Leader.Replica().Descriptor().Incarnation
	return &peerpb.CellLog{RegionId: s.Config.GetRegionID(), CellId: uint32(t.Cell), Incarnation: incarnation}
}

// describeMembers returns the members that answer, by address. It always has the leader, although in
// a copy of the cell the leader's recorded address can be that of the original.
func (s *Service) describeMembers(ctx context.Context, t *Term) map[string]*peerpb.MemberDescription {
	var others []routing.Node
	running, members := t.Leader.Replica(), map[string]*peerpb.MemberDescription{}
	for _, listed := range running.Descriptor().Members {
		if listed.ReplicaId != running.TermState().ReplicaID {
			others = append(others, routing.Node{Name: listed.Address, Address: listed.Address})
		} else if described, err := s.describeReplica(running); err == nil {
			members[listed.Address] = described
		}
	}
	maps.Copy(members, peer.CallAll(ctx, s.Config.Pool, others, describeTimeout,
		func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (*peerpb.MemberDescription, error) {
			return peerpb.NewCellBackupServiceClient(connection).DescribeMember(ctx, s.identifyLog(t))
		}))
	return members
}

// copyFromMember is like copyEntries for any other member. It returns errGap
// if every member has answered that it lacks the first entry.
func (s *shipper) copyFromMember(ctx context.Context, next *backup.Segment, lastIndex uint64) error {
	members, failure := s.service.describeMembers(ctx, s.Term), errGap
	for _, listed := range s.replica.Descriptor().Members {
		switch described, hasAnswered := members[listed.Address]; {
		case listed.ReplicaId == s.replica.TermState().ReplicaID || described.GetFirstIndex() > next.FirstIndex:
		case !hasAnswered:
			failure = fmt.Errorf("%s may have entry %d, but %w", listed.Node, next.FirstIndex, errNoAnswer)
		default:
			err := s.requestSegment(ctx, listed.Address, next, lastIndex)
			if err == nil {
				return nil
			}
			// A restarted log can have an entry whose table is deleted.
			if status.Code(err) != codes.OutOfRange {
				failure = fmt.Errorf("upload entry %d from %s: %w", next.FirstIndex, listed.Node, err)
			}
		}
	}
	return failure
}

func (s *shipper) requestSegment(ctx context.Context, address string, next *backup.Segment, lastIndex uint64) error {
	connection, err := s.service.Config.Pool.Get(address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, memberUploadTimeout)
	defer cancel()
	response, err := peerpb.NewCellBackupServiceClient(connection).ShipSegment(ctx, &peerpb.ShipSegmentRequest{
		Log:          s.service.identifyLog(s.Term),
		BackupUrl:    s.progress.activation.URL,
		Volume:       next.Name.Volume.String(),
		FirstIndex:   next.FirstIndex,
		LastIndex:    lastIndex,
		PreviousHash: next.Name.PreviousHash,
	})
	if err != nil {
		return err
	}
	next.Name, err = next.Name.Volume.ParseSegmentName(response.Segment)
	return err
}

// CheckReplacement refuses to replace a running member while only its log has entries that the
// backup lacks. The refusals end with the next upload, or after maxRetentionWithoutProgress.
func (s *Service) CheckReplacement(ctx context.Context, id routing.CellID, old *peerpb.Member) error {
	t, _ := s.AcquireTerm(s.Config.GetRegionID(), uint32(id))
	if t == nil {
		return nil // The control cell has no backup, and a follower refuses the order itself.
	}
	defer t.Release()
	log, _ := t.Leader.Replica().Files()
	neededIndex := t.firstRetainedIndex.Load()
	isLeader := old.GetReplicaId() == t.Leader.Replica().TermState().ReplicaID
	if neededIndex == 0 || (!isLeader && log.FirstIndex() <= neededIndex) {
		return nil
	}
	others := s.describeMembers(ctx, t)
	leaving := others[old.GetAddress()]
	delete(others, old.GetAddress())
	if leaving == nil || len(others) == 0 {
		return nil
	}
	neededIndex = max(neededIndex, leaving.FirstIndex)
	for _, other := range others {
		if other.FirstIndex <= neededIndex {
			return nil
		}
	}
	t.UploadRequests.AddRequest()
	return fmt.Errorf("%w: only %s has entry %d, which the backup of %v lacks",
		replica.ErrRefused, old.Node, neededIndex, id)
}
