package control

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The routing map is stored as a base and a chain of deltas, so that a change
// does not replicate megabytes.
var (
	stateKey       = []byte{0x02, 's'}
	baseMapKey     = []byte{0x02, 'm'}
	deltaKeyPrefix = []byte{0x02, 'd'}
)

const (
	maxStoredDeltaCount = 256
	// defaultRepairDelay outlasts a process restart.
	defaultRepairDelay = time.Minute
	// defaultMaxCellRecordCount bounds the time to rebuild a replica.
	defaultMaxCellRecordCount = 100_000_000
	// unsetCallRateLimit is what a region that an earlier release initialized stores until an operator sets a limit.
	unsetCallRateLimit = 30_000
)

// errNotLeading marks a failure after which the leader must reload its state.
var errNotLeading = errors.New("control leadership is lost or uncertain")

// replicatedLog is the control cell's replica; see replica.Replica.
type replicatedLog interface {
	Execute(context.Context, func(kv.Transaction) error) error
}

// InitialEffects returns the first state of a region's control cell.
func InitialEffects(routingMap *routing.Map, replicaCount int, garbageGracePeriod time.Duration) (kv.Batch, error) {
	state := newState(routingMap, replicaCount)
	// Any other region can have clients that would be refused on a split bucket.
	state.Automation.SplitsBuckets = new(true)
	state.GarbageGracePeriod = new(int64(garbageGracePeriod))
	return encodeInitialState(state, routingMap)
}

func newState(routingMap *routing.Map, replicaCount int) *peerpb.ControlState {
	cells := routingMap.Cells()
	return &peerpb.ControlState{
		ReplicaCount: uint32(replicaCount),
		NextCellId:   uint32(cells[len(cells)-1].ID) + 1,
		Automation: &cellindexv1.Automation{
			Paused:             new(false),
			RepairDelay:        durationpb.New(defaultRepairDelay),
			MaxCellRecordCount: defaultMaxCellRecordCount,
		},
	}
}

func encodeInitialState(state *peerpb.ControlState, routingMap *routing.Map) (effects kv.Batch, err error) {
	err = errors.Join(writeRecord(&effects, stateKey, state), writeRecord(&effects, baseMapKey, routingMap.Proto()))
	return effects, err
}

type record interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func writeRecord(writer kv.Writer, key []byte, message record) error {
	value, err := message.MarshalVT()
	writer.Set(key, value)
	return err
}

func readRecord(reader kv.Reader, key []byte, message record) error {
	value, found, err := reader.Get(key)
	if err == nil && !found {
		err = fmt.Errorf("control record %q is missing", key)
	}
	return errors.Join(err, message.UnmarshalVT(value))
}

// store is a leader's copy of the replicated state. state and routingMap are
// replaced, never modified.
type store struct {
	log        replicatedLog
	state      *peerpb.ControlState
	routingMap *routing.Map
}

func (s *store) load(ctx context.Context) error {
	return s.log.Execute(ctx, func(transaction kv.Transaction) (err error) {
		s.state = &peerpb.ControlState{}
		base := &cellindexv1.RoutingMap{}
		err = errors.Join(readRecord(transaction, stateKey, s.state), readRecord(transaction, baseMapKey, base))
		if err != nil {
			return err
		}
		if s.routingMap, err = routing.ParseMap(base); err != nil {
			return err
		}
		return kv.Scan(transaction, kv.PrefixRange(deltaKeyPrefix), func(_, value []byte) (err error) {
			delta := &cellindexv1.RoutingMapDelta{}
			err = delta.UnmarshalVT(value)
			if err == nil {
				s.routingMap, err = s.routingMap.ApplyDelta(delta)
			}
			return err
		})
	})
}

// commit replicates write, unless another leader has changed the state since load.
func (s *store) commit(ctx context.Context, write func(kv.Writer) error) error {
	expectedRevision := s.state.Revision
	err := s.log.Execute(ctx, func(transaction kv.Transaction) error {
		stored := &peerpb.ControlState{}
		if err := readRecord(transaction, stateKey, stored); err != nil {
			return err
		}
		if stored.Revision != expectedRevision {
			return fmt.Errorf("state has revision %d, expected %d", stored.Revision, expectedRevision)
		}
		return write(transaction)
	})
	if err != nil {
		return fmt.Errorf("%w: %w", errNotLeading, err)
	}
	return nil
}

// confirmLeadership returns nil if s was current at some time during the call.
func (s *store) confirmLeadership(ctx context.Context) error {
	return s.commit(ctx, func(kv.Writer) error { return nil })
}

// updateState atomically commits what edit does to a copy of the state and to an
// empty change of the routing map.
func (s *store) updateState(ctx context.Context, edit func(*peerpb.ControlState, *routing.Change)) (err error) {
	state, previousMap, nextMap := s.state.CloneVT(), s.routingMap, s.routingMap
	var change routing.Change
	edit(state, &change)
	if backup, err := encodeBackup(state); err != nil {
		return err
	} else if !bytes.Equal(backup, previousMap.ControlBackup()) {
		change.ControlBackup = backup
	}
	if !change.IsEmpty() {
		if nextMap, err = previousMap.Apply(change); err != nil {
			return err
		}
	} else if state.EqualVT(s.state) {
		return nil
	}
	state.Revision++
	err = s.commit(ctx, func(writer kv.Writer) error {
		return errors.Join(writeRecord(writer, stateKey, state), writeMap(writer, previousMap, nextMap))
	})
	if err == nil {
		s.state, s.routingMap = state, nextMap
	}
	return err
}

func writeMap(writer kv.Writer, previous, next *routing.Map) error {
	sequence := next.Version().Sequence
	switch {
	case next == previous:
		return nil
	case sequence%maxStoredDeltaCount == 0:
		writer.DeleteRange(kv.PrefixRange(deltaKeyPrefix))
		return writeRecord(writer, baseMapKey, next.Proto())
	default:
		return writeRecord(writer, binary.BigEndian.AppendUint64(deltaKeyPrefix, sequence), next.DeltaFrom(previous))
	}
}

func (s *store) controlEpoch() uint64 { return s.routingMap.Version().ControlEpoch }

func (s *store) isPaused() bool { return s.state.Automation.GetPaused() }

func (s *store) listReservations() reservations { return newReservations(s.state.Operations...) }
