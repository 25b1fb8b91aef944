package replicahost

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// minDelegationInterval limits the flushes that a failing recipient causes on a follower.
const minDelegationInterval = 5 * time.Second

// snapshotState belongs to one run of a replica.
type snapshotState struct {
	// storeID differs between runs, because a crash or an installed snapshot reuses the names of tables.
	storeID     string
	delegations *rate.Limiter
	// sourceID is the replica from which this one last received files.
	sourceID      atomic.Uint64
	receivedBytes atomic.Uint64
}

func newSnapshotState() *snapshotState {
	return &snapshotState{storeID: rand.Text(), delegations: rate.NewLimiter(rate.Every(minDelegationInterval), 2)}
}

// SendSnapshot implements replica.Network. It tries the voters in order of their headroom, until
// one sends anything. A copy that then fails is resumed by the next call.
func (n replicaNetwork) SendSnapshot(
	ctx context.Context, address string, header *peerpb.SnapshotHeader, getCheckpoint replica.CheckpointFunc,
) error {
	running := n.getInstance()
	if running == nil {
		return replica.ErrStopped
	}
	header.IsFullyReplicated = isFullyReplicated(header, running.replica.Status().Members)
	sources, err := running.listSnapshotSources(ctx, address, header)
	var hasProgress atomic.Bool
	reportProgress := func() { hasProgress.Store(true) }
	for _, sourceID := range sources {
		if sourceID == header.From {
			var checkpoint *storage.Checkpoint
			if checkpoint, err = getCheckpoint(); err != nil {
				return err
			}
			err = running.sendCheckpoint(ctx, address, header, checkpoint, reportProgress)
		} else {
			request := &peerpb.DelegateSnapshotRequest{Header: header, SourceId: sourceID, RecipientAddress: address}
			err = running.delegateSnapshot(ctx, request, reportProgress)
		}
		if err == nil || hasProgress.Load() || storage.IsDamage(err) {
			break
		}
	}
	return err
}

// isFullyReplicated reports whether the cell has all its voters without the recipient. An even number lacks one.
func isFullyReplicated(header *peerpb.SnapshotHeader, members []*peerpb.MemberProgress) bool {
	voterCount := 0
	for _, progress := range members {
		if id := progress.ReplicaId; header.Cell.FindMember(id).IsVoter() {
			if id == header.To || (!progress.Active && id != header.From) {
				return false
			}
			voterCount++
		}
	}
	return voterCount > 1 && voterCount%2 == 1
}

// listSnapshotSources returns replica IDs: the source of an interrupted copy, the followers by call
// delay, and the leader. Calls can avoid a follower that a copy slows, but writes cannot avoid the leader.
func (i *instance) listSnapshotSources(
	ctx context.Context, address string, header *peerpb.SnapshotHeader,
) (sources []uint64, err error) {
	previousID, err := i.fetchPreviousSource(ctx, address, header)
	if err != nil {
		return nil, err
	}
	delays, sources := map[uint64]time.Duration{}, []uint64{header.From}
	for _, progress := range i.replica.Status().Members {
		id := progress.ReplicaId
		delays[id] = time.Duration(progress.CallDelayNanoseconds)
		if progress.Active && id != header.From && id != header.To && header.Cell.FindMember(id).IsVoter() {
			sources = append(sources, id)
		}
	}
	delays[header.From] = math.MaxInt64
	delays[previousID] = -1
	slices.SortStableFunc(sources, func(a, b uint64) int { return cmp.Compare(delays[a], delays[b]) })
	return i.preferIntactSources(header.Cell, sources), nil
}

// fetchPreviousSource fails unless the recipient runs, so that no follower flushes in vain.
func (i *instance) fetchPreviousSource(
	ctx context.Context, address string, header *peerpb.SnapshotHeader,
) (sourceID uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotIdleTimeout)
	defer cancel()
	connection, err := i.host.snapshots.pool.Get(address)
	if err != nil {
		return 0, err
	}
	target := i.newTarget(header.Cell.FindMember(header.To).GetNode())
	response, err := peerpb.NewHostServiceClient(connection).ProbeReplica(ctx, target)
	if err == nil && response.Replica.GetStatus().GetReplicaId() != header.To {
		err = fmt.Errorf("replica %d is not running on %s", header.To, target.Node)
	}
	return response.GetSnapshotSourceId(), err
}
