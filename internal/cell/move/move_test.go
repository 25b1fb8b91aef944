package move

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica/replicatest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

var (
	bucketKey  = routing.Key{1}
	bucketSpan = routing.SingleKeySpan(bucketKey)
	bucketMove = newMove(bucketSpan, 1, 2)
)

// withSlowCopy makes the copy of a writer's bucket take a few seconds.
func withSlowCopy(move ownership.Move) ownership.Move {
	move.BytesPerSecond = 4000
	return move
}

func crashNodes(nodes ...*replicatest.Node) (repair func()) {
	for _, node := range nodes {
		node.Crash()
	}
	return func() {
		for _, node := range nodes {
			node.Restart()
		}
	}
}

func (r *region) isolateLeader(id routing.CellID) (repair func()) {
	r.cells[id].Isolate(r.cells[id].WaitForLeader())
	return func() { r.cells[id].SetFilter(nil) }
}

func TestMoveSurvivesEachFaultAtEachStep(t *testing.T) {
	// The time is simulated, so the delays follow from the protocol's timeouts.
	const faultDuration, maxWriteDelay = 4 * time.Second, 2500 * time.Millisecond
	faults := map[string]func(*region) (repair func()){
		"source leader crash":          func(r *region) func() { return crashNodes(r.cells[1].WaitForLeader()) },
		"source leader isolation":      func(r *region) func() { return r.isolateLeader(1) },
		"destination leader crash":     func(r *region) func() { return crashNodes(r.cells[2].WaitForLeader()) },
		"destination leader isolation": func(r *region) func() { return r.isolateLeader(2) },
		"destination crash":            func(r *region) func() { return crashNodes(r.cells[2].Nodes()...) },
		"power loss": func(r *region) func() {
			return crashNodes(append(r.cells[1].Nodes(), r.cells[2].Nodes()...)...)
		},
		"partition between the cells": func(r *region) func() {
			r.isPartitioned.Store(true)
			return func() { r.isPartitioned.Store(false) }
		},
	}
	for _, step := range []string{"copying", "verified", "fenced", "prepared", "handed off", "activated"} {
		dependsOnDestination := step == "prepared" || step == "handed off" || step == "activated"
		for name, inject := range faults {
			t.Run(name+" when "+step, func(t *testing.T) {
				runInRegion(t, func(t *testing.T, r *region) {
					w := r.startWriter(bucketKey)
					resume := r.startUntil(bucketMove, "move is "+step)
					repair := inject(r)
					resume()
					time.Sleep(faultDuration)
					repair()

					r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
					r.waitUntilNoMoveRemains()
					w.finish(2)
					if name != "power loss" && (name != "destination crash" || !dependsOnDestination) {
						require.LessOrEqual(t, w.longestDelay, maxWriteDelay)
					}
				})
			})
		}
	}
}

func TestInterruptedCopyResumes(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		var firstBatchCount atomic.Int32
		r.inspectBatch.Store(new(func(batch *peerpb.TransferBatch) {
			if len(batch.From.Cursor) == 0 {
				firstBatchCount.Add(1)
			}
		}))
		w, move := r.startWriter(bucketKey), withSlowCopy(bucketMove)
		r.cells[1].WaitUntil("some keys are copied", func() bool {
			return r.reconcileMove(move, "").CopiedKeyCount > 3
		})
		require.Equal(t, ownership.Copying, r.reconcileMove(move, "").Phase)
		crashNodes(append(r.cells[1].Nodes(), r.cells[2].Nodes()...)...)()

		r.requireOutcome(move, peerpb.TransferStatus_FINISHED)
		w.finish(2)
		require.EqualValues(t, 1, firstBatchCount.Load())
	})
}

func TestCopyWaitsForTheNodesBandwidth(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		r.lacksBandwidth.Store(true)
		w := r.startWriter(bucketKey)
		r.startUntil(bucketMove, "move is copying")()
		time.Sleep(2 * responseTimeout)
		require.Zero(t, r.reconcileMove(bucketMove, "").CopiedKeyCount)
		r.reconcileMove(bucketMove, "canceled by the test")
		r.requireOutcome(bucketMove, peerpb.TransferStatus_CANCELED)
		w.finish(1)
	})
}

func TestConcurrentMovesThenOneWideMoveBack(t *testing.T) {
	runInRegion(t, func(_ *testing.T, r *region) {
		spans := routing.SplitEvenly(3)
		var writers []*writer
		for _, span := range spans {
			writers = append(writers, r.startWriter(span.Last))
		}
		for _, span := range spans {
			r.reconcileMove(newMove(span, 1, 2), "")
		}
		for _, span := range spans {
			r.requireOutcome(newMove(span, 1, 2), peerpb.TransferStatus_FINISHED)
		}
		r.requireOutcome(
			newMove(routing.Span{First: spans[1].First, Last: spans[2].Last}, 2, 3),
			peerpb.TransferStatus_FINISHED,
		)
		for i, expectedOwner := range []routing.CellID{2, 1, 1} {
			writers[i].finish(expectedOwner)
		}
	})
}

func TestSourceIsNotNeededAfterTheMove(t *testing.T) {
	runInRegion(t, func(_ *testing.T, r *region) {
		w := r.startWriter(bucketKey)
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
		time.Sleep(time.Second)
		crashNodes(r.cells[1].Nodes()...)
		w.finish(2)
	})
}

// replaceInValues returns a valid table that differs from a complete one.
func (r *region) replaceInValues(table []byte, original, replacement string) []byte {
	reader, err := sstable.NewMemReader(table, sstable.ReaderOptions{})
	require.NoError(r.t, err)
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	require.NoError(r.t, err)
	defer iterator.Close()
	encoder := r.cells[1].WaitForLeader().Store().NewTableEncoder(scheduling.MoveWork)
	var sets kv.Batch
	for pair := iterator.First(); pair != nil; pair = iterator.Next() {
		sets.Set(pair.K.UserKey, bytes.ReplaceAll(pair.InPlaceValue(), []byte(original), []byte(replacement)))
	}
	require.NoError(r.t, encoder.AddKeys(sets))
	require.NoError(r.t, encoder.Close())
	return encoder.TakeOutput()
}

// startUntilTable is startUntil for the arrival of the first table.
func (r *region) startUntilTable(move ownership.Move) (resume func()) {
	reached, resumed := make(chan struct{}), make(chan struct{})
	r.inspectBatch.Store(new(func(batch *peerpb.TransferBatch) {
		if len(batch.TableChunk) > 0 && r.inspectBatch.Swap(nil) != nil {
			close(reached)
			<-resumed
		}
	}))
	r.reconcileMove(move, "")
	select {
	case <-reached:
	case <-time.After(time.Minute):
		require.Fail(r.t, "the move has sent no table")
	}
	return func() { close(resumed) }
}

const tableStep = "sending a table"

// slowdownStart is the number of further file operations that are fast, on each disk or on all disks together.
type slowdownStart struct {
	operationCount int64
	isShared       bool
}

// cutOverOnSlowDisks makes each log write take 1 s from step on, once start is reached. It returns the longest
// delay of a write.
func cutOverOnSlowDisks(
	r *region, step string, bindsClock bool, start slowdownStart,
) (longestDelay time.Duration) {
	// The writes to other buckets keep an entry in flight in both cells.
	var writers []*writer
	for _, key := range []routing.Key{bucketKey, {2}, {3}, {4}, {5}} {
		writers = append(writers, r.startWriter(key))
	}
	neighbors := routing.Span{First: routing.Key{4}, Last: routing.Key{5}}
	r.requireOutcome(newMove(neighbors, 1, 2), peerpb.TransferStatus_FINISHED)
	writers[0].bindsClock.Store(bindsClock)
	var resume func()
	if step == tableStep {
		resume = r.startUntilTable(bucketMove)
	} else {
		resume = r.startUntil(bucketMove, "move is "+step)
	}
	nodes := append(r.cells[1].Nodes(), r.cells[2].Nodes()...)
	sharedCount := new(atomic.Int64)
	for _, node := range nodes {
		operationCount := new(atomic.Int64)
		if start.isShared {
			operationCount = sharedCount
		}
		// A log write is three file operations.
		node.Disk().SetHook(func() error {
			if operationCount.Add(1) > start.operationCount {
				time.Sleep(time.Second / 3)
			}
			return nil
		})
	}
	time.Sleep(100 * time.Millisecond)
	resume()
	time.Sleep(10 * time.Second)
	for _, node := range nodes {
		node.Disk().SetHook(nil)
	}
	r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
	for i, owner := range []routing.CellID{2, 1, 1, 2, 2} {
		writers[i].finish(owner)
		longestDelay = max(longestDelay, writers[i].longestDelay)
	}
	return longestDelay
}

const maxSlowWriteDelay = 4500 * time.Millisecond

func TestWritesMeetTheirTimeoutWhenAllDisksSlowDownAtEachStep(t *testing.T) {
	for _, step := range []string{"verified", "fenced", "prepared", "handed off"} {
		for _, bindsClock := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, bindsClock=%t", step, bindsClock), func(t *testing.T) {
				runInRegion(t, func(t *testing.T, r *region) {
					require.Less(t, cutOverOnSlowDisks(r, step, bindsClock, slowdownStart{}), maxSlowWriteDelay)
				})
			})
		}
	}
}

func TestWritesMeetTheirTimeoutWhenAllDisksSlowDownDuringATable(t *testing.T) {
	// The replicas store a table with these operations, and ingest it with slow ones.
	starts := []slowdownStart{{operationCount: 10}}
	for count := int64(0); count <= 360; count += 40 {
		starts = append(starts, slowdownStart{count, true})
	}
	for _, start := range starts {
		t.Run(fmt.Sprintf("%+v", start), func(t *testing.T) {
			runInRegion(t, func(t *testing.T, r *region) {
				require.Less(t, cutOverOnSlowDisks(r, tableStep, true, start), maxSlowWriteDelay)
			})
		})
	}
}

// The leader's disk is the first to be slow, so it leaves. Its successor must ingest the table before it serves.
func TestKnownIssueTableDelaysANewLeaderOnSlowDisks(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		delay := cutOverOnSlowDisks(r, tableStep, true, slowdownStart{operationCount: 50})
		isLate := delay >= maxSlowWriteDelay && delay < 15*time.Second
		knownissue.ExpectIntermittentFailure(t, "move-on-slow-disks", isLate, delay < maxSlowWriteDelay)
	})
}

func TestSmallSpanMovesWithoutATable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := startRegionAt(t, 0, 0, func(config *Config) { config.MinTableSize = cell.MinTableSize })
		r.inspectBatch.Store(new(func(batch *peerpb.TransferBatch) { assert.Empty(t, batch.TableChunk) }))
		w := r.startWriter(bucketKey)
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
		w.finish(2)
	})
}

func TestCanceledMoveLeavesTheSourceServingAndCanBeRepeated(t *testing.T) {
	for expectedReason, cause := range map[string]func(*region){
		"by operator": func(r *region) {
			resume := r.startUntil(bucketMove, "move is prepared")
			r.reconcileMove(bucketMove, "by operator")
			resume()
		},
		"disk of cell-002 is full": func(r *region) { r.cells[2].IsDiskFull.Store(true) },
		errDigestMismatch.Error(): func(r *region) {
			r.inspectBatch.Store(new(func(batch *peerpb.TransferBatch) {
				if len(batch.TableChunk) > 0 {
					batch.TableChunk = r.replaceInValues(batch.TableChunk, "etag", "ETAG")
				}
			}))
		},
	} {
		t.Run(expectedReason, func(t *testing.T) {
			runInRegion(t, func(t *testing.T, r *region) {
				w := r.startWriter(bucketKey)
				cause(r)
				require.Contains(t, r.requireOutcome(bucketMove, peerpb.TransferStatus_CANCELED), expectedReason)
				r.waitUntilNoMoveRemains()

				r.inspectBatch.Store(nil)
				r.cells[2].IsDiskFull.Store(false)
				repeated := bucketMove
				repeated.ID = "repeated"
				r.requireOutcome(repeated, peerpb.TransferStatus_FINISHED)
				w.finish(2)
			})
		})
	}
}

func TestCorruptJournaledWriteCancelsTheCopy(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		r.inspectBatch.Store(new(func(batch *peerpb.TransferBatch) {
			batch.Changes = bytes.ReplaceAll(batch.Changes, []byte("etag"), []byte("ETAG"))
		}))
		w := r.startWriter(bucketKey)
		require.Contains(
			t,
			r.requireOutcome(withSlowCopy(bucketMove), peerpb.TransferStatus_CANCELED),
			"the digest of keys written at",
		)
		r.waitUntilNoMoveRemains()
		w.finish(1)
	})
}

// rewriteJournaledObjects replaces each journaled write of an object.
func (r *region) rewriteJournaledObjects(rewrite func(kv.Operation, *kv.Batch)) {
	r.inspectBatch.Store(new(func(batch *peerpb.TransferBatch) {
		var changes kv.Batch
		for operation, err := range kv.Batch(batch.Changes).All() {
			require.NoError(r.t, err)
			if operation.Key[0] != dedup.Keyspace && bytes.Contains(operation.Value, []byte("etag")) {
				rewrite(operation, &changes)
			} else {
				operation.ApplyTo(&changes)
			}
		}
		batch.Changes = changes
	}))
}

// Each fault follows the digest of the whole span, which a large move does not have.
func TestDamagedJournaledWriteCancelsTheCutover(t *testing.T) {
	for fault, rewrite := range map[string]func(kv.Operation, *kv.Batch){
		"dropped":   func(kv.Operation, *kv.Batch) {},
		"corrupted": func(write kv.Operation, output *kv.Batch) { output.Set(write.Key, bytes.ToUpper(write.Value)) },
	} {
		t.Run(fault+" at the fence", func(t *testing.T) {
			runInRegion(t, func(t *testing.T, r *region) {
				w := r.startWriter(bucketKey)
				resume := r.startUntil(bucketMove, "move is verified")
				r.rewriteJournaledObjects(rewrite)
				time.Sleep(200 * time.Millisecond)
				resume()
				require.Contains(
					t,
					r.requireOutcome(bucketMove, peerpb.TransferStatus_CANCELED),
					"the digest of keys written at",
				)
				w.finish(1)
			})
		})
		t.Run(fault+" by an attempt that failed before its digest", func(t *testing.T) {
			runInRegion(t, func(t *testing.T, r *region) {
				w := r.startWriter(bucketKey)
				resume := r.startUntil(bucketMove, "move is verified")
				r.rewriteJournaledObjects(func(write kv.Operation, output *kv.Batch) {
					rewrite(write, output)
					r.isPartitioned.Store(true)
				})
				_, err := (&writer{region: r, key: bucketKey, cell: 1}).sendRequest(newPutRequest("written once"))
				require.NoError(t, err)
				resume()
				time.Sleep(2 * fenceTimeout)

				secondFence := &breakpoint{"move is fenced", make(chan struct{}), nil}
				r.breakpoint.Store(secondFence)
				r.inspectBatch.Store(nil)
				require.True(t, r.isPartitioned.Swap(false))
				require.Contains(
					t,
					r.requireOutcome(bucketMove, peerpb.TransferStatus_CANCELED),
					"the digest of keys written at",
				)
				require.Same(t, secondFence, r.breakpoint.Load(), "the source fenced again")
				w.stop()
				require.NoError(t, <-w.result)
			})
		})
	}
}

func TestCancelAfterHandoffHasNoEffect(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		resume := r.startUntil(bucketMove, "move is handed off")
		require.Equal(t, ownership.HandedOff, r.reconcileMove(bucketMove, "too late").Phase)
		resume()
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
		require.Equal(t, peerpb.TransferStatus_FINISHED, r.reconcileMove(bucketMove, "too late").State)
	})
}

func TestConvergence(t *testing.T) {
	recordRounds := func(batchCounts ...int) (err error) {
		var c convergence
		for _, batchCount := range batchCounts {
			err = c.recordRound(batchCount)
		}
		return err
	}
	require.NoError(t, recordRounds(1, 4000, 2000, 1000, 500, 250, 125, 64), "the backlog of an outage shrinks")
	require.NoError(t, recordRounds(70, 80, 90, 1, 100, 110, 120), "bursts end")
	require.ErrorIs(t, recordRounds(70, 80, 90, 85, 100, 110, 120), errNotConverging)
}

func TestMoveIsCanceledIfEveryFenceTimesOut(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		w := r.startWriter(bucketKey)
		resume := r.startUntil(bucketMove, "move is fenced")
		deadline := time.Now().Add(3 * time.Minute)
		for r.reconcileMove(bucketMove, "").State == peerpb.TransferStatus_RUNNING {
			require.True(t, time.Now().Before(deadline), "the move still delays writes")
			time.Sleep(fenceTimeout + time.Millisecond)
			next := &breakpoint{"move is fenced", make(chan struct{}), make(chan struct{})}
			r.breakpoint.Store(next)
			resume()
			resume = func() { close(next.resumed) }
			select {
			case <-next.reached:
			case <-time.After(10 * time.Second):
			}
		}
		require.Contains(t, r.requireOutcome(bucketMove, peerpb.TransferStatus_CANCELED), errFenceTimeout.Error())
		w.finish(1)
	})
}
