package cell_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

var testMove = ownership.Move{ID: "move", Span: routing.SingleKeySpan(bucketKey), Source: 1, Destination: 2, Epoch: 2}

// transfer takes the steps of testMove one at a time.
type transfer struct {
	t                   *testing.T
	source, destination *fixture
	progress            ownership.Progress
	// table holds the chunks of an incomplete table.
	table []byte
}

func runInTransfer(t *testing.T, test func(*testing.T, *transfer)) {
	runInCell(t, func(t *testing.T, source *fixture) {
		m := &transfer{t: t, source: source, destination: startFixture(t, 2)}
		m.commit(m.source.leader.Load().Transitions.StartMove(testMove))
		m.commit(m.destination.leader.Load().Transitions.Accept(testMove))
		test(t, m)
	})
}

func (m *transfer) commit(proposal *cell.Proposal) {
	m.t.Helper()
	require.NoError(m.t, proposal.Wait(m.t.Context()))
}

// sendRound copies one key, and sends each journaled entry in a batch of its own.
func (m *transfer) sendRound() error {
	view := m.source.leader.Load().Moves.OpenView(testMove)
	defer view.Close()
	return view.CopyRound(m.progress, cell.CopyLimits{BatchSize: 1, TableSize: 1}, cell.NewDigest(), m.receiveBatch)
}

func (m *transfer) copyAll() {
	require.NoError(m.t, m.sendRound())
	for m.progress.Cursor != ownership.EndCursor {
		require.NoError(m.t, m.sendRound())
	}
}

func (m *transfer) fenceSource() { m.commit(m.source.leader.Load().Transitions.Fence(testMove)) }

func (m *transfer) handOff() (proof []byte) {
	m.copyAll()
	m.commit(m.source.leader.Load().Transitions.HandOff(testMove, m.progress))
	return m.source.Do(m.source.newGet(bucketKey, "a")).Error.Redirect.Proof
}

func (m *transfer) activateDestination(proof []byte) {
	m.commit(m.destination.leader.Load().Transitions.Activate(testMove, proof))
}

func (f *fixture) readSpan(span routing.Span) []kvtest.Pair {
	view := f.WaitForLeader().Store().NewView()
	defer view.Close()
	contents := kvtest.NewStore()
	for _, bounds := range index.SpanRanges(span) {
		require.NoError(f.t, kv.Scan(view, bounds, func(key, value []byte) error {
			contents.Set(key, value)
			return nil
		}))
	}
	return contents.Pairs()
}

func TestCopyEqualsSourceWhateverTheWritesAroundTheCursor(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		neighbor := routing.SingleKeySpan(bucketKey.Next())
		m.source.createBucket(neighbor.First)
		random := rand.New(rand.NewPCG(1, 2))
		responses := map[*cell.Call]*cellindexv1.Response{}
		for range 150 {
			key, object := []routing.Key{bucketKey, neighbor.First}[random.IntN(2)], fmt.Sprint(random.IntN(8))
			call := []cell.Call{
				m.source.newPut(key, object),
				m.source.newCall(
					key,
					(&cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: object}).Envelope(),
				),
				m.source.newCall(
					key,
					(&cellindexv1.CreateMultipartUploadRequest{
						Account: account,
						Bucket:  bucket,
						Key:     object,
					}).Envelope(),
				),
			}[random.IntN(3)]
			response := m.source.requireSuccess(call)
			if key == bucketKey {
				responses[&call] = response
			}
			for range len(responses) / 20 {
				require.NoError(t, m.sendRound())
			}
		}
		m.fenceSource()
		m.activateDestination(m.handOff())
		expected, expectedNeighbor := m.source.readSpan(testMove.Span), m.source.readSpan(neighbor)

		for call, expectedResponse := range responses {
			require.True(t, expectedResponse.EqualVT(m.destination.requireSuccess(*call)))
		}
		require.Equal(t, expected, m.destination.readSpan(routing.FullSpan))
		m.commit(m.source.leader.Load().Transitions.Finish(testMove))
		require.Equal(t, expectedNeighbor, m.source.readSpan(routing.FullSpan))
	})
}

func TestReadIsRedirectedIfItsSpanIsDeletedBeforeItOpensItsView(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.source.requireSuccess(m.source.newPut(bucketKey, "a"))
		m.fenceSource()
		finishRead := m.source.leader.Load().StartRead(m.source.newGet(bucketKey, "a"))
		m.activateDestination(m.handOff())
		m.commit(m.source.leader.Load().Transitions.Finish(testMove))

		require.NotNil(t, finishRead().Error.GetRedirect())
	})
}

func TestFenceDelaysOnlyWritesOfTheSpan(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.fenceSource()
		waiting := celltest.Submit(m.source.FindLeader(), m.source.newPut(bucketKey, "a"))
		m.source.createBucket(bucketKey.Next())
		m.source.requireFailure(m.source.newGet(bucketKey, "a"), cellindexv1.Error_NO_SUCH_KEY)
		require.Empty(t, waiting)

		m.commit(m.source.leader.Load().Transitions.Unfence(testMove))
		require.Nil(t, (<-waiting).Error)
	})
}

func TestFencedWriteFailsWhenTheTermEnds(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.fenceSource()
		waiting := celltest.Submit(m.source.FindLeader(), m.source.newPut(bucketKey, "a"))
		time.Sleep(time.Second)
		m.source.Isolate(m.source.WaitForLeader())
		require.ErrorIs(t, (<-waiting).Error, cellindexv1.Error_NOT_LEADER)
	})
}

func TestRedirectedWriteActivatesTheDestination(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		put := m.source.newPut(bucketKey, "a")
		m.fenceSource()
		waiting := celltest.Submit(m.source.FindLeader(), put)
		m.handOff()
		redirect := (<-waiting).Error.Redirect
		require.EqualValues(t, testMove.Destination, redirect.Cell)

		m.destination.requireFailure(put, cellindexv1.Error_WRONG_CELL)
		put.HandoffProof = redirect.Proof[1:]
		m.destination.requireFailure(put, cellindexv1.Error_WRONG_CELL)
		put.HandoffProof = redirect.Proof
		m.destination.requireSuccess(put)
	})
}

// The attempts are submitted before the destination owns the span. Only its evaluation can refuse one without a proof.
func TestAttemptThatFollowsAnActivationNeedsTheNewClock(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		put, observed := m.source.newPut(bucketKey, "a"), m.source.Do(m.source.newGet(bucketKey, "a"))
		put.AttemptDeadline = cell.AttemptDeadline{Clock: observed.Clock, Time: observed.SpanTime + commitTimeout}
		m.fenceSource()
		proof := m.handOff()
		// The activation is not applied while the syncs stall.
		for _, node := range m.destination.Nodes() {
			time.AfterFunc(100*time.Millisecond, node.Disk().Stall())
		}
		m.destination.leader.Load().Transitions.Activate(testMove, proof)
		proven, startTime := put, time.Now()
		proven.HandoffProof = proof
		refusal := m.destination.Do(proven)
		require.Equal(t, cellindexv1.Error_UNAVAILABLE, refusal.Error.GetReason())
		require.Zero(t, time.Since(startTime), "with the proof, the refusal needs no commit")

		m.destination.requireFailure(put, cellindexv1.Error_UNAVAILABLE)
		require.Zero(t, m.destination.countVersions())
		put.AttemptDeadline = cell.AttemptDeadline{Clock: refusal.Clock, Time: refusal.SpanTime + commitTimeout}
		m.destination.requireSuccess(put)
	})
}

func TestDuplicateCannotOutliveItsResultDuringLateActivation(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		put := m.source.newPut(bucketKey, "a")
		m.source.requireSuccess(put)
		m.fenceSource()
		proof := m.handOff()
		time.Sleep(3 * commitTimeout)
		m.activateDestination(proof)
		m.destination.requireFailure(put, cellindexv1.Error_DEADLINE_PASSED)
		require.Equal(t, 1, m.destination.countVersions())
	})
}

func TestSourceOutageDoesNotShortenTheGracePeriod(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.copyAll()
		m.source.powerCycle(celltest.GarbageGracePeriod + time.Second)
		rejected := m.source.newPut(bucketKey, "a")
		rejected.Request.GetPutObject().IfMatch = "other"
		m.source.requireFailure(rejected, cellindexv1.Error_NO_SUCH_KEY)
		m.fenceSource()
		m.activateDestination(m.handOff())

		fetch := m.destination.newCall(
			bucketKey,
			(&cellindexv1.FetchGarbageRequest{Span: testMove.Span.Proto()}).Envelope(),
		)
		require.Empty(t, m.destination.requireSuccess(fetch).GetFetchGarbage().Records)
		time.Sleep(3 * celltest.GarbageGracePeriod)
		require.Len(t, m.destination.requireSuccess(fetch).GetFetchGarbage().Records, 1)
	})
}

func TestDiscardDeletesTheCopyAndRefusesLateBatches(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.copyAll()
		require.NotEmpty(t, m.destination.readSpan(routing.FullSpan))
		m.commit(m.destination.leader.Load().Transitions.Discard(testMove))
		m.progress = ownership.Progress{}
		require.ErrorIs(t, m.sendRound(), ownership.ErrRefused)
		require.Empty(t, m.destination.readSpan(routing.FullSpan))
	})
}

func TestCopyRefusesDestinationBehindTheCheckpoint(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.copyAll()
		earlier := m.progress
		m.source.requireSuccess(m.source.newPut(bucketKey, "a"))
		m.copyAll()
		m.commit(m.source.leader.Load().Moves.Checkpoint(testMove, m.progress))
		m.progress = earlier
		require.ErrorIs(t, m.sendRound(), cell.ErrCopyRegressed)
	})
}

func TestDestinationRefusesKeysOutsideTheSpan(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		var foreignKey, wideDeletion kv.Batch
		foreignKey.Set(index.SpanRanges(testMove.Span)[0].End, nil)
		wideDeletion.DeleteRange(kv.Range{Start: index.SpanRanges(testMove.Span)[0].Start, End: kv.AllKeys().End})
		for _, changes := range []kv.Batch{foreignKey, wideDeletion} {
			_, err := m.destination.leader.Load().Stager.StageBatch(t.Context(), testMove, cell.Batch{Changes: changes})
			require.ErrorContains(t, err, "outside its span")
		}
	})
}

// copyObjects adds objects to the source, and returns the batches of their table without sending them.
func (m *transfer) copyObjects() (batches []cell.Batch) {
	for i := range 60 {
		m.source.requireSuccess(m.source.newPut(bucketKey, fmt.Sprint(i, strings.Repeat("x", 1000))))
	}
	for m.progress.CopiedKeyCount == 0 {
		require.NoError(m.t, m.sendRound())
	}
	m.source.requireSuccess(m.source.newPut(bucketKey, "journaled"))
	view := m.source.leader.Load().Moves.OpenView(testMove)
	defer view.Close()
	require.NoError(m.t, view.CopyRound(
		m.progress,
		cell.CopyLimits{BatchSize: 1, TableSize: 1 << 20},
		cell.NewDigest(),
		func(batch cell.Batch) error {
			batches = append(batches, batch)
			return nil
		},
	))
	require.Greater(m.t, len(batches), 2)
	return batches
}

func (m *transfer) receiveBatch(batch cell.Batch) error {
	m.table = append(m.table, batch.TableChunk...)
	if batch.From == batch.To {
		return nil
	}
	if len(batch.TableChunk) > 0 {
		batch.TableChunk, m.table = m.table, nil
	}
	staged, err := m.destination.leader.Load().Stager.StageBatch(m.t.Context(), testMove, batch)
	if err == nil {
		err = staged.Propose().Wait(m.t.Context())
	}
	if err == nil {
		m.progress = batch.To
	}
	return err
}

func TestCopySendsTheJournalAfterTheFirstChunks(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		batches := m.copyObjects()
		require.NotEmpty(t, batches[0].TableChunk)
		require.Equal(t, batches[0].From, batches[0].To)
		require.NotEmpty(t, batches[len(batches)-2].Changes)
	})
}

func TestTableOfASecondSenderIsRefused(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		batches := m.copyObjects()
		repeated := batches[len(batches)-1]
		repeated.TableChunk = nil
		for _, batch := range batches {
			repeated.TableChunk = append(repeated.TableChunk, batch.TableChunk...)
			require.NoError(t, m.receiveBatch(batch))
		}
		m.source.requireSuccess(m.source.newPut(bucketKey, "journaled"))
		m.copyAll()
		require.ErrorIs(t, m.receiveBatch(repeated), ownership.ErrRefused)
		m.copyAll()
		require.Equal(t, m.source.readSpan(testMove.Span), m.destination.readSpan(routing.FullSpan))
	})
}

func TestReplayKeepsATableThatFollowsADiscardedCopy(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		follower := m.destination.ListOthers(m.destination.WaitForLeader())[0]
		follower.Crash()
		m.copyAll()
		m.commit(m.destination.leader.Load().Transitions.Discard(testMove))
		m.commit(m.destination.leader.Load().Transitions.Accept(testMove))
		m.progress = ownership.Progress{}
		m.copyAll()
		follower.Restart()
		m.destination.RequireEqualDigests()
	})
}

func TestDestinationRefusesATableOutsideItsCursors(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		batches := m.copyObjects()
		last := &batches[len(batches)-1]
		last.To.Cursor = last.From.Cursor + "\x00"
		for _, batch := range batches[:len(batches)-1] {
			require.NoError(t, m.receiveBatch(batch))
		}
		require.ErrorContains(t, m.receiveBatch(*last), "outside its span or its cursors")
	})
}

func TestRecoveryDiscardsAnIncompleteTable(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		transaction := m.destination.WaitForLeader().Store().NewOverlay().Begin()
		defer transaction.Discard()
		transaction.Set([]byte{storage.PartialTableKeyspace, 1}, nil)
		countTables := func() (count int) {
			tableKeys := kv.PrefixRange([]byte{storage.PartialTableKeyspace})
			require.NoError(t, kv.Scan(transaction, tableKeys, func(_, _ []byte) error {
				count++
				return nil
			}))
			return count
		}
		require.Equal(t, 1, countTables())

		effects, err := cell.RecoveryEffects(ownership.Recovery{State: ownership.NewState(testMove.Destination)})
		require.NoError(t, err)
		require.NoError(t, effects.ApplyTo(transaction))
		require.Zero(t, countTables())
	})
}

func TestImportBatchIsRefusedOnceAMoveHasStarted(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		leader, key, move := f.leader.Load(), bucketKey.Next(), testMove
		move.Span = routing.SingleKeySpan(key)
		batch, err := cell.NewImporter(leader).NewBatch(t.Context())
		require.NoError(t, err)
		defer batch.Close()
		require.NoError(t, batch.AddSegment(t.Context(), key, &cellindexv1.ImportSegment{
			Account: account, Bucket: "other", ImportId: "input", IsLast: true,
			Versions: []*cellindexv1.ObjectVersion{{Key: "a", BucketVersionCount: new(int64(1))}},
		}))
		require.NoError(t, leader.Transitions.StartMove(move).Wait(t.Context()))
		require.NoError(t, leader.Transitions.Fence(move).Wait(t.Context()))
		_, err = batch.Commit(t.Context())
		require.ErrorIs(t, err, cellindexv1.Error_MOVING)
	})
}

func TestRestoreDuringAMoveReachesTheDestination(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		earlier := m.source.WaitForLeader().Store().NewBackgroundView()
		defer earlier.Close()
		order := index.RestoreOrder{Key: bucketKey, ID: 1, TargetTime: time.Now()}
		restore := &index.BucketRestore{RestoreOrder: order}
		_, err := restore.AddEarlierPartition(earlier, order.GetPartition())
		require.NoError(t, err)
		m.source.requireSuccess(m.source.newPut(bucketKey, "a"))
		m.copyAll()
		plan, err := m.source.leader.Load().Restorer.StartRestore(t.Context(), restore)
		require.NoError(t, err)
		require.EqualValues(t, 1, plan.RemovedVersionCount)
		m.fenceSource()
		m.activateDestination(m.handOff())
		require.Zero(t, m.destination.countVersions())
	})
}
