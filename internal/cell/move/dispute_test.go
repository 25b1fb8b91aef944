package move

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func (r *region) inspectSource() ownership.ReplicaState {
	view := r.cells[1].WaitForLeader().Store().NewView()
	defer view.Close()
	var writes kv.Batch
	for _, keyspace := range cell.OwnershipKeyspaces {
		require.NoError(r.t, kv.Scan(view, kv.PrefixRange([]byte{keyspace}), func(key, value []byte) error {
			writes.Set(key, value)
			return nil
		}))
	}
	state, err := cell.ParseReplicaState(writes, 1)
	require.NoError(r.t, err)
	return state
}

func TestDestinationServesItsCompleteCopyIfTheSourceLosesWrites(t *testing.T) {
	for command, readSurvivor := range map[string]func(*region) ownership.ReplicaState{
		"recover": (*region).inspectSource,
		"recreate": func(*region) ownership.ReplicaState {
			return ownership.ReplicaState{State: ownership.NewState(1)}
		},
	} {
		t.Run(command, func(t *testing.T) {
			runInRegion(t, func(t *testing.T, r *region) {
				survivor := readSurvivor(r)
				w := r.startWriter(bucketKey)
				w.stop()
				r.startUntil(bucketMove, "move is prepared")
				crashNodes(r.cells[1].Nodes()...)

				recovery, err := ownership.Recover(survivor, ownership.Evidence{
					Routes:  []routing.Route{{Span: bucketSpan, Cell: 1, Epoch: 1, MoveDestination: 2}},
					Serving: []*ownership.State{ownership.NewState(2)},
				})
				require.NoError(t, err)
				effects, err := cell.RecoveryEffects(recovery)
				require.NoError(t, err)
				r.cells[1] = celltest.Start(t, celltest.Options{ID: 1, ExtraEffects: effects, Lead: r.lead})
				w.finish(2)
			})
		})
	}
}

func TestSourceServesItsCopyIfTheDestinationDisputesAForgottenEpoch(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		w := r.startWriter(bucketKey)
		w.stop()
		resume := r.startUntil(bucketMove, "move is handed off")
		crashNodes(r.cells[2].Nodes()...)

		dispute := ownership.Dispute{
			Record: ownership.Record{Span: bucketSpan, Cell: 2, Epoch: bucketMove.Epoch + 1},
			Peer:   1,
			Copy: ownership.Copy{
				HasData: true,
				Version: ownership.CopyVersion{Owner: 1, Epoch: 1, Incarnation: 1, Sequence: 1},
			},
		}
		recovered := &ownership.State{Cell: 2, Disputes: []ownership.Dispute{dispute}}
		effects, err := cell.RecoveryEffects(ownership.Recovery{State: recovered})
		require.NoError(t, err)
		r.cells[2] = celltest.Start(t, celltest.Options{ID: 2, ExtraEffects: effects, Lead: r.lead})
		resume()
		time.Sleep(10 * disputeRetryInterval)
		w.finish(1)
	})
}

// The source has missed the handover, and no control cell sends it. The fixture's CollectEvidence does not either.
func TestCopyThatReturnsAfterARecoveryRefusesTheWritesOfAHandedOverBucket(t *testing.T) {
	for name, epoch := range map[string]routing.Epoch{"revocation": bucketMove.Epoch, "dispute": bucketMove.Epoch + 1} {
		for _, isUnlisted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isUnlisted=%t", name, isUnlisted), func(t *testing.T) {
				runInRegion(t, func(t *testing.T, r *region) {
					w := r.startWriter(bucketKey)
					w.stop()
					resume := r.startUntil(bucketMove, "move is handed off")
					require.NoError(t, <-w.result)
					crashNodes(r.cells[2].Nodes()...)

					record := ownership.Record{Span: bucketSpan, Cell: 2, Epoch: epoch}
					recovered := &ownership.State{Cell: 2, Disputes: []ownership.Dispute{{Record: record, Peer: 1}}}
					effects, err := cell.RecoveryEffects(ownership.Recovery{State: recovered})
					require.NoError(t, err)
					handovers := index.AddHandover(nil, bucketKey, &cellindexv1.RecordHandoverRequest{
						Account: account, Bucket: bucket, DemotionCount: 1, HistoryIds: []uint64{0},
						IsUnlisted: isUnlisted,
					})
					settings := &cellindexv1.RetentionSettings{Revision: 1, Handovers: handovers}
					require.NoError(t, cell.WriteRetention(&effects, settings))
					r.cells[2] = celltest.Start(t, celltest.Options{ID: 2, ExtraEffects: effects, Lead: r.lead})
					resume()
					time.Sleep(10 * disputeRetryInterval)

					w.spanTime = 0 // The new history has a later time.
					_, err = w.sendRequest(newPutRequest("after the recovery"))
					require.ErrorContains(t, err, "can have lost a demotion")
					require.EqualValues(t, 1, w.cell)
				})
			})
		}
	}
}
